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
- **What is left.** A device that has no note of a file cannot know that it was erased or renamed: another imported it, an earlier release did, or the peer was killed during that import.
  Leaving out every new file that is dated before some erasure in the scope would refuse most old archives.
