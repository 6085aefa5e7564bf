# Of two edits that followed a move at once, one dropped from view

- **Found by** a model tester of the clients.
- **How it showed.** Two people typed offline while a third moved the story. They came back together, and one edit was then only in the history.
- **Cause.** Each device carried its edit to the new place, on the same parent. Such versions have no editor's state, so they were left side by side, as those of `put` are.
- **Fix.** Concurrent versions are joined in the background if one of them is an accepted edit.
- **Test.** `TestTwoEditsThatFollowedAMoveAtOnceAreJoined`.
