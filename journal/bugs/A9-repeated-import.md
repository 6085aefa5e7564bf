# Repeating `put DIR` undid a colleague's redaction

- **Found by** a model tester.
- **How it showed.** A folder was imported, a colleague redacted one of its documents, and the same command made the old text current again.
- **Cause.** An import compared each file with the current version only.
- **Fix.** A file is left out, and named, if it equals a version from before another device's last change, or is dated before that change. Putting the file by itself still replaces the text.
  That missed a deleted, renamed or erased document, which was made anew, and a redaction on the same device. An erasure keeps neither a name nor a sum, so a device now remembers 4 bytes of each imported path and content, with its document (`documents/imported.go`). The rules are in `documents/outdated.go`.
- **A regression.** A model tester saw a real edit left out, because a colleague had renamed the document and renamed it back. A version that only renames is no longer a change.
  Another then showed that an old file overwrote a document that a colleague had renamed into its name. So the rename that first gives a document the name does count, and a file is compared with the name's earlier documents even while another has it.
- **Test.** `TestRepeatingAnImportUndoesNoColleaguesChange`, `TestRepeatingAnImportBringsNothingBack`, `TestAColleaguesRenameKeepsNoEditOutOfAnImport`, `TestRepeatingAnImportOverwritesNoDocumentThatHasTakenTheName`.
- **Cost.** An import reads the history of each document that exists already, and rewrites `imported.json`. A clock that is ahead can have a good file left out, and so can a fingerprint that matches by chance. To import a deleted directory anew, its files need new dates or another path.
- **More of the kind,** from model testers. The notes were by name and scope, so renaming or moving the folder hid them. A guest's edit is signed by the device that passes it on, and counted as that device's own, in synced folders too.
  A device with no note brought back what was erased, and so did `folder add` of an imported directory.
  Contents are now looked up under any name, and a guest's edit and a move count as someone else's change. With no note, a document that has lost a version to an erasure is not replaced.
  Whoever erases a document or a version notes a fingerprint of its files' sizes and dates in the scope (`note/erased.go`).
  The tests are `TestAnImportAtADocumentsNewPlaceUndoesNothing`, `TestAnImportUndoesNoEditOfAGuest`, `TestAnImportBringsNothingBackThatAColleagueImportedAndErased`,
  `TestAFileThatBringsBackWhatAGuestTookOutIsHeld` and `TestAnImportedDirectoryThatBecomesAFolderBringsNothingErasedBack`. It costs one small note for each erased file, and more files that have to be put by themselves.
- **What is left.** A copy with other dates, on a device that never imported the file. Only its name or its words could tell it,
  and a shared fingerprint of those would let every later reader test guesses at what was erased. Leaving out every new file that is dated before some erasure would refuse most old archives, and the rest of an import that was cut short.
  Nor does `folder add` know a file at its folder's new scope if its document ended before the move, nor does a device that cannot read the old scope. Carrying the fingerprints along would show them to new readers.
- **After a rename or deletion,** found by a tester (a model). A file that had been touched up before a colleague's cut became a new document, since only bytes were compared once the document had left its name.
  Its date now counts there too, on the device that imported it (`TestAnImportUndoesNoCutInADocumentThatHasLeftItsName`). Another device cannot tell it from an unrelated file of that name.
- **After a move.** `put DIR` at a folder's new scope brought back what had been erased or deleted at the old one. It now applies what it knows of another scope, if a document has moved from there into the file's top folder (`documents/former.go`).
  That tells it from an import that went to the wrong scope, was erased, and is repeated in the right one. Nothing new is stored. The test is `TestAnImportBringsNothingBackThatEndedBeforeItsFolderMoved`. An import with a new file now reads the notes of the device's other scopes.
- **Replaced.** All of these rules and fingerprints have given way to [one question](../bringing-back.md), which closes what was left.
