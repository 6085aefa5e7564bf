# F1: a search and replace was taken for a backup

**Found by** a model tester (clients, desk).

**How it showed.** `sed -i` over a folder took a name out. The file was overwritten with the name back in, and a file that had been deleted with it returned.

**Cause.** A file with the bytes of an earlier version began a restore if two other files were rewritten within two seconds.

**Fix.** Rewriting alone no longer begins a restore. That takes the marker, an old date, or a deleted file that comes back with the rest. Otherwise the change is judged by what it would do (`folder/undo.go`): it is sent, unless it brings back words that another device took out, and then it is held.
Checking out an older commit in which the marker was committed still counts as a backup, since it is one byte for byte. The manual now says not to commit the marker.

**Test.** `TestASearchAndReplaceOverAFolderIsNoBackup`, `TestAFileThatBringsBackWhatAColleagueTookOutIsHeld`.

**Cost.** Changing a colleague's wording back by hand, to exactly an earlier version, now needs `folder allow`.

**A regression.** The fix's own tester, a model, found that `git restore .` of one's own edits and a deletion was taken for a backup, and overwritten. A deleted file's return now counts as a sign
only beside a file that undoes a colleague's work. The test is `TestTakingBackYourOwnEditsAndADeletionAtOnceIsNoBackup`. The deleted file is still removed again, as before the fix.
