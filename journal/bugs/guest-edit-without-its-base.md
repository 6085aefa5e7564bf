# A guest's edit undid the team's redaction, or dropped out of sight

- **Found by** a model tester of the clients, in four ways.
- **How it showed.** A guest's offline edit of a version that the team had erased made the erased name current again. So it did on the device of an admin without history. An edit that was older than the team's won a conflict. And one that crossed a move was in no document and no review list.
- **Cause.** An edit whose parent had no twin was put on an earlier version, or the oldest, so the team's cut looked like the guest's addition. It was dated when an admin took it in. A moved document was taken for a deleted one.
- **Fix.** With no twin to build on, the edit becomes a conflict copy, and stays in the guest's history. It keeps its own date. One that crossed a move is left behind like a colleague's, and follows or waits for review.
- **Test.** `TestAGuestsEditOfAnErasedVersionBringsNothingBack`, `TestAGuestsEarlierEditLosesToTheTeamsLaterOne`, `TestAGuestsEditFollowsAMoveThatNoAdminSaw`.
- **Cost.** A conflict copy where another admin's device could have merged. An edit with no base that also crossed a move to new readers stays in the share's group.
- **Closed.** Such an edit now goes into the original's history, marked so that it is never current. After a move or a deletion it waits for review there (`TestAGuestsEditOfAnErasedVersionWaitsForReviewIfTheStoryHasGone`).
