# F1: a search and replace was taken for a backup

**Found by** a model tester (clients, desk).

**How it showed.** `sed -i` over a folder took a name out. The file was overwritten with the name back in, and a file that had been deleted with it returned.

**Cause.** A file with the bytes of an earlier version began a restore if two other files were rewritten within two seconds.

**Fix.** Rewriting alone no longer begins a restore. That takes the marker, an old date, or a deleted file that comes back with the rest. Otherwise the change is judged by what it would do (`folder/undo.go`): it is sent, unless it brings back words that another device took out, and then it is held.
Checking out an older commit in which the marker was committed is a backup byte for byte, so only git can tell them apart (`folder/checkout.go`). Its index must have the marker's time, and its log a checkout or a reset that ended just then. The index alone was tried and undone:
a model tester showed that `git status`, which a shell's prompt runs, records the same times, and a real backup then undid a redaction for everyone.
`git restore .` leaves no line in that log, and a checkout that takes over two seconds leaves it too late. Both are still taken for a backup, which destroys nothing.
The files' times of birth were measured as further evidence, since git locks its index before it writes and `git status` only after a copy. In 81 of 100 restores the index and the marker were born in one tick of the clock, which proves no order.
No copy tied with the `git status` after it in 100 runs, but on a coarser clock one can, and would then undo a redaction. A prompt's `git status` can also replace the index before it is read. So that rule was not adopted.
A backup without its marker is, byte for byte and date for date, what an edit back to the earlier text leaves, so no rule can tell those.

**Test.** `TestASearchAndReplaceOverAFolderIsNoBackup`, `TestAFileThatBringsBackWhatAColleagueTookOutIsHeld`, `TestACheckoutThatBringsAnOlderMarkerIsAnEdit`, `TestABackupUndoesNothingThoughGitLooksAtIt`.

**Cost.** Changing a colleague's wording back by hand, to exactly an earlier version, now needs `folder allow`.

**Regressions.** Model testers of the fix found two.

- `git restore .` of one's own edits and a deletion was taken for a backup. Files that went back to an earlier text counted as signs of a copy. Now only what no edit does counts: a file that is written with its own bytes, or with an old date.
  The test is `TestTakingBackYourOwnEditsAndADeletionAtOnceIsNoBackup`.
- Undoing one's own edit was held if a colleague had made any version since, even a rename. Now it is held only if a step of another device's took out a word that comes back (`folder/redaction.go`).
  The test is `TestUndoingYourOwnEditIsSentIfNoColleagueTookItsWordsOut`.
