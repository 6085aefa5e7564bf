# Deleting or erasing during an open move left the document at its old place

- **Found by** a model tester, who tried the fix for [open moves](open-moves-unknown-to-other-requests.md). No release had it.
- **How it showed.** Offline, an admin moved a story to a closed group, deleted it there and erased it. It stayed current in the wide space. So it did if she erased the copy's only version, or the moved version at its old place.
- **Cause.** A deletion of the copy was taken to mean that the move was not wanted, which was a guess. An end could not be written on top of an erased version, and the move was then dropped.
- **Fix.** Offline comes to the same as online. A deleted copy is still saved with its history, and the original then ends. Erasing what a move rests on ends the original first. If a colleague erased the moved version unseen, the copy is deleted, and the document stays with their redaction.
- **Test.** `TestAMoveEndsItsOriginalWhateverItsUserDoesMeanwhile`, `TestAMovedDocumentThatIsDeletedEndsAtItsOldPlaceOnceItCanBeRestoredAtItsNew`, `TestAMoveThatCrossedTheErasureOfItsVersionLeavesTheRedaction`. The second replaces a test that asked for the move to be called off.
- **Cost.** Someone who deletes the copy to undo a move has to restore it and move it back.
