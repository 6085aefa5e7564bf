# A restore or a cut on top of late work was lost, and late words stayed public

Model testers found these.

| What a colleague did with a removed writer's late work | What happened | Fix |
|---|---|---|
| Deleted the story, restored it and wrote on | Only the deletion was made again | A restore is made again from the texts that the two deletions ended |
| Cut a name from the copy that a late move had made | The original stood again, with the name | The cut is blanked in the original |
| Published it before the verdict | It stayed public | The publisher's device withdraws it once the edit is found late, or is declined |

**Tests.** `TestARestoreOnTopOfALateEditStands`, `TestACutInTheCopyOfALateMoveReachesTheOriginal`, `TestAPublicationComesDownIfItHadLateWork`.
