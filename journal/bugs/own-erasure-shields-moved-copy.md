# A mover's earlier erasure shielded the copy from a colleague's

- **Found by** a model tester of the record of requests.
- **How it showed.** Someone who had once erased a version of a story moved it offline while a colleague erased all of it. The copy stayed, and nobody was told.
- **Cause.** A mover who erases the original means to keep the copy. Any erasure of the document by the same person was taken for that.
- **Fix.** A device ends its open move before it erases the original, so every erasure that an open move meets has crossed it.
- **Test.** `TestWhatTakesWordsAwayReachesAStoryThatMovedOrCameBackMeanwhile`, where the mover has always erased a version before, and `TestAMoverWhoErasesTheOriginalKeepsTheCopy`.
