# `erase` missed a second move, and an old place from before the eraser came

- **Found by** a model tester.
- **How it showed.** Two people moved one story to two groups while apart. Erasing one copy took the old place too, and said nothing of the other copy.
  And an admin who was let in after a move was told that the old history stayed, though she had the right there. She could neither list it nor erase it.
- **Cause.** Only the end of the original says where it went. Of two ends only one was read, and a newcomer can read none.
- **Fix.** Every end of an original is read before it is erased. An inventory that withholds a move's end also says which document that move made, so a later admin follows the same links as anyone else, through any number of moves.
  A link counts if no inventory contradicts it, and the device that ended the one document began the other.
- **Tried first.** Following the origin that a copy names. That says where a copy came from, and not where the original went. A model tester showed that erasing a stray copy then took a live story's drafts. Looking for other copies of the same origin missed those that the admin could not read. It also reached only one move back.
- **Tests.** `TestErasingOneOfTwoMovesThatWereMadeApartNamesTheOther`, `TestAnAdminWhoCameAfterTwoMovesErasesTheHistoryAtBothOldPlaces` and `TestALaterAdminWhoErasesAStrayCopyLeavesTheHistoryOfTheStory`.
- **Cost.** 64 bytes in an inventory for each document that has moved away.
- **An admin whom 0.4.0 let in** has an inventory without those links. Her device asks about each version that is withheld for no stated reason, and any earlier reader's answer has the link.
  We had listed this as open without trying it. In a run with 0.4.0's program, three hosts and two admins, her `erase` left the old history. After the upgrade it erased it.
- **Left.** A file that was dragged between synced folders leaves no link for anyone.
