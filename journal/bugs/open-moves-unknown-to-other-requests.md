# Other requests did not know of a move that was still open

**Found by** a model tester, who tried the fix for [moves that were half saved](D5-D6-move-half-saved.md). No release had it.

**How it showed.** After an offline move, a put at the old path replaced the moved story. Erasing the copy left the original listed. Erasing the copy's first version left the move open for good, and deleting the copy ended both.

**Cause.** Only `mv` knew that the original was about to end.

**Fix.** A put or an import at that path first gives the original a conflict name. Erasing the copy ends the original first, and so erases it too, and erasing the original names the copy. A move whose first copy is erased waits for the current version, and one whose copy is set aside is called off. Calling a move off when its copy was deleted turned out to be [a leak](open-move-called-off.md).

A crash can also come before a move is stored. So each request first stores what it plans to move, once for a whole folder, and the next start takes up the copies that it finds (`TestTheNextStartFinishesAMoveThatWasOnlyPlannedAndCopied`). The same `mv` moves the rest. A copy that the guard cleaned differs from its original, and is not taken up.

**Test.** `TestAMoveThatACrashLeftUnstoredCanBeRepeated`, `TestThePathOfADocumentThatIsBeingMovedIsFree`, `TestErasingADocumentThatIsBeingMovedMissesNeitherPlace`, `TestAMoveEndsThoughItsFirstCopyWasErased`.

**Cost.** One more write to the disk for each `mv` to another scope.

`restore` at the old place wrote a version that followed the move, and so replaced the copy's text. It is now refused, as it is once the move has ended (`TestNothingIsRestoredWhereAnOpenMoveBegan`).
