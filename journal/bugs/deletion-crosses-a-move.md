# A deletion that crossed a move missed a rival's copy, and took an edit unreviewed

- **Found by** a model tester.
- **How it showed.** Two people moved a story to different places, and a third's deletion came later: one copy stayed. And a paragraph that was added just before a move was deleted with the copy, and waited nowhere.
- **Cause.** The deletion followed only the current end, and took the copy's first version for one that it had seen.
- **Fix.** It follows every end that the device can reach. A text that it had not seen is saved once more, so that it is left behind for review.
- **Tests.** `TestALateDeletionReachesBothOfTwoRivalMoves`, `TestAnEditThatWasMovedWaitsForReviewIfADeletionHadNotSeenIt`.
- **Cost.** Such a deletion takes up to 3 s longer to reach the copy if its author cannot write there.
