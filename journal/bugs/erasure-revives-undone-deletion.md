# An erasure brought back a deletion that had been undone

- **Found by** a model tester of the record of requests.
- **How it showed.** Offline, someone deleted a story and restored it, while a colleague cut a name and erased the old version. The story was gone, and the clean text waited for review.
- **Cause.** The restore had crossed the erasure, so the deletion before it stood in as a head, and won.
- **Fix.** A deletion that itself crossed the erasure is passed over with the restore.
- **Test.** `TestWhatTakesWordsAwayReachesAStoryThatMovedOrCameBackMeanwhile`, the undeletion.
