# `erase` missed a second move, and an old place from before the eraser came

- **Found by** a model tester.
- **How it showed.** Two people moved one story to two groups while apart. Erasing one copy took the old place too, and said nothing of the other copy.
  And an admin who was let in after a move was told that the old history stayed, though she had the right there. She could neither list it nor erase it.
- **Cause.** Only the end of the original says where it went. Of two ends only one was read, and a newcomer can read none.
- **Fix.** Every end of an original is read before it is erased. A copy that `mv` makes also names its origin, which counts if the inventory withholds that as moved away, by the same device.
  It does not count if the move was called off, or another readable copy names the same origin. A model tester showed that erasing a stray copy otherwise took a live story's drafts (`TestALaterAdminWhoErasesAStrayCopyLeavesTheHistoryOfTheStory`).
- **Tests.** `TestErasingOneOfTwoMovesThatWereMadeApartNamesTheOther` and `TestAnAdminWhoCameAfterAMoveErasesTheHistoryAtTheOldPlace`.
- **Cost.** 32 bytes in a moved document's first version.
- **Left.** A later admin goes back one move only, and not at all if it was made by 0.4.0 or in a synced folder, or if she cannot read the copy's first version. The [admins who can read it are then asked](erasure-stops-at-a-move.md).
