# An offline erasure of a version missed a move that had ended

- **Found by** a model tester of the record of requests.
- **How it showed.** An admin erased the current version offline while a colleague moved the story. The erased text stayed current in the group, and nobody was asked to erase it.
- **Cause.** Only open moves were checked against erased versions. Ended ones relied on a note that only the erasure of a whole document writes.
- **Fix.** The vault says for each version how it stands to the erasures in its past, and that covers the end of a move. The copy of an end that crossed an erasure is deleted and its admins are asked. A second note from the eraser was tried and dropped: the erasure already lists the versions that its signer had seen, so homes that were hit before mend too. A text that the eraser put in the version's place brings the copy back, whichever arrives first.
- **Test.** `TestWhatTakesWordsAwayReachesAStoryThatMovedOrCameBackMeanwhile`, the routes with an ended move.
