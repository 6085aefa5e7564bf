# Tests that fail by chance

## The problem

A commit passed all of CI once, and failed it the next time. A source's code is drawn from a list of 7,776 words, and the check for jargon found "blob" in it.
About 600 tests of whole peers still run in real time, so even a rare failure in each makes CI unreliable.

## How to find them

| Method | CPU for one pass of `internal/peer` and its neighbours | What it found |
|---|---|---|
| CI's own stages, with the race detector, four at once on 8 cores | 28 minutes of those cores, with the browser tests | Two races in one pass, and one failure that only showed the lack of CPU |
| No race detector, and ten processes of eight tests each on the same cores | 5 to 9 minutes | Two races in six passes, and a test that a change had broken |
| Reading each new test for random input | None | A search for five letters in base64, which by calculation failed 1 to 2% of CI's runs |

Most of these races are between a job that wakes on a timer and a request. The longer a request takes, the likelier they are. Crowding the cores makes requests slow at no cost in CPU, which the race detector does not.
Once a test has failed, hundreds of runs of it alone, 25 to 60 at once on 8 cores, usually show it again within three minutes.

## What they were

| Test | Failures in such runs | Cause | Change |
|---|---|---|---|
| `TestANameThatWasChangedBeforeAMoveToMoreReadersIsBlankedThere` | 1 of 320 | The product's. A decline puts a blanked name back and then dismisses the edit. Between the two, the watcher blanked the name again | The two take turns. A new test forces the order |
| `TestAnUpdateThatAnEarlierReleaseSignedAsItsLinkDiedGoesThroughTheDoor` | 36 of 300 | The test's. Its update could reach a colleague once the host had stopped | Colleagues are stopped too. 2 of 100 still failed at another line, in runs of over 20 s that were not traced |
| `TestNoWayOutPassesADoubt` | Seen once | The test's. A write is refused while a job meets damage in its space | It waits for the repair |
| `TestAnEditWhoseMoveCrossedAnErasureWaitsForReview` | 1 of 2,100 | Not found. The moved copy was deleted, and nothing was kept for review | None. It is a known issue |
| `TestAFileOfTheSameSizeIsNotTakenForTheCopyOfAnErasedText` | Seen once in CI, and in none of about 370 | Not found | None. It is a known issue |
| `TestAFaxIsDrawnInTheSandbox` | Seen once in CI | It passed the parser's limit of 60 s, on cores that it shared with a package of ten minutes | That package has a stage of its own, and this one is in a stage that runs one at a time |
| `TestAHeldStoryShowsInListsAndInItsWritersInbox` | Seen once, on crowded cores | The product's, by reading. The page rested 50 times as long as its last request had taken | It rests 5 s at most |
| `TestEveryChangeThatColleaguesBuiltOnALateEditIsInTheCurrentText` | 24 of 24 under the race detector, 12 at once on 4 cores; none of 40 without it | It needs 12 s of CPU under the detector, and waits 30 s | None |
| `TestAClashAmongPeopleWhoTypeOnMakesOneCopy`, `TestAParagraphThatIsCutAndPasted…`, and the planted bug `thinning-takes-the-last-save` | Once each, with four runnable threads to a core | Not traced. All three go by the real clock | None |

## Synced folders

Two tests of `foldersync` failed in CI. Run alone, 24 processes at once on 4 cores, they failed 3 times in 914. Random pauses found more for less CPU.
A build with `go test -overlay` slept for up to 400 ms between the steps of a folder's pass, in its watcher and between a test's file operations, and put off one due file in four, which splits batches.

| Test | Cause | Change |
|---|---|---|
| `TestEditsThatAreMadeWhileDraggedFilesWaitFollowEachItsOwn` | [The product's](bugs/dragged-twin-is-deleted.md), when three like files went in two batches | Fixed |
| `TestADatabaseTravelsWithoutItsJournalAndOnlyWhenWhole` | The test's. It closed two databases at once. If a colleague's replaced one before the other was sent, that was held, as the manual says | It plays each order |
| `TestASaveThatLacksAColleaguesWordsStaysHeldInAnotherFolder` | [The product's](bugs/stop-ends-a-drag.md), when the peer stopped in the middle of a pass | Fixed |
| `TestARenameAfterACrashBuildsOnTheOneThatWasSent` | The test's, and seen only with split batches. It waited without end for a sync that a batch of renames does not need | It also crashes at the index's commit, and its wait ends |
| `TestABackupCopiedOverAFolderUndoesNothing` | The test's, with pauses of up to 1.8 s. A file's grace ran out between its removal and the rest of the backup | Those steps take no time by the folder's clock |
| `TestCutWordsAreHeldInAnyOtherFormat` | It was still at work after 30 s, with 72 tests at once on 4 cores | None |

## What was not done

- **Running a failed test again** would hide faults such as the first.
- **Moving every test to virtual time** would end the races with timers, but also the only runs that show them. Such tests also run one after another, so CI would take longer.

CI now runs four tests of whole peers at once on a stage's four cores, where it ran eight. Its untimed stages come after the timed ones, where they ran beneath them, which makes it some minutes longer. Whether either makes failures rarer was not measured.

## Others

| Test | Cause | Change |
|---|---|---|
| `TestNothingIsLostAndNothingReturns` | [The product's](bugs/crossed-edit-hidden-after-an-erasure.md). It failed on 4 of about 50 fresh seeds, and on none of about 630 after the fix | Fixed |
| `TestClusterRestartsAndStops` | The test's, by reading. `cluster up` claims ports only while it runs, and another process took a stopped peer's port | The test claims them |
| Any test of whole peers, under the race detector | [The product's](bugs/flags-read-outside-the-lock.md), seen once | Fixed |

Three passes of the tests that go by the real clock, without the browser's or the race detector, and with about 25 at once on 8 cores, found no other.
