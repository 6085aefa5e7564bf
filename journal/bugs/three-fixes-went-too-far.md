# Three fixes for cuts and deletions went too far

**Found by** a model tester, reading those fixes.

**How it showed.** A colleague's edit of a deleted letter was merged into another letter that was written from the same form. Rewriting one of two rival copies blanked all of the other. A folder's deletion covered an edit that it had not seen, once the file's version had been erased.

**Cause.** Each fix acted on a guess: that a similar file is the same story, that every lost word is a cut, and that any version will do as a parent.

**Fix.** A replacement under another name waits for review, and gets no merge. A copy that loses most of its text is another text. A deletion with no version to follow is dropped, as it was before.

**Test.** `TestAFileThatWasEditedAndRenamedOfflineUndoesNoRemoval`, `TestRewritingARivalCopyBlanksNothingOfTheOther`, `TestADeletionCoversNoEditIfTheFilesVersionWasErased`.
