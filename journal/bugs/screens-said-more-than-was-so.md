# "Public", "Recovered" and a last day were not so (V5)

**Found by** a tester of the web app, who is a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A story that was published with the hosts down was called "Public" | The banner ignored the copy's state | It says that the copy waits, until it is saved | `TestAStoryIsNotCalledPublicBeforeAHostHasIt` |
| A space was called "Recovered" with most of it locked | Only its names were looked at, and an earlier key opens those | Locked documents count too | `TestASpaceIsNotCalledRecoveredWhileItsDocumentsAreLocked` |
| The access log and `sees` gave a last day as the day after | They had a format of their own | They share the command line's `endtime.Format` | `TestAnExplanationGivesALastDayAsThatDay` |

**Cost.** Such a recovery now waits its short while for keys. Those sentences use the peer's time zone, which a browser elsewhere may not share.

**Still open:** a suggestion that was accepted offline, and whose words then lost a merge, is called "accepted".
