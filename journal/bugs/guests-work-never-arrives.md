# A guest's saved work never reached the team

- **Found by** a model tester.
- **How it showed.** A guest's `rm` and `put`, or an edit of a conflict copy, was called saved and was destroyed by `unshare`. Erasing a version destroyed a guest's suggestions on it.
- **Cause.** Only the copy was taken in, though its group could have other documents. Threads were pinned anew before an erasure only in the team's document.
- **Fix.** A guest's `put` at the deleted copy's path goes on with the copy. Words for any other document of the group are refused, and those already saved there wait for the team's review (`guests/strays.go`). A guest's threads are pinned anew like the team's.
- **Test.** `TestAGuestWhoDeletesTheCopyAndPutsItAgainReachesTheTeam`, `TestWhatAGuestSavedBesideTheCopyWaitsForTheTeamAndNoMoreIsTaken` and `TestAGuestsSuggestionOutlastsTheErasureOfItsVersion`.
- **Cost.** A guest cannot edit or comment on a conflict copy.
