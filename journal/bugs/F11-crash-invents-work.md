# F11: a crash invented work in a folder

**Found by** a model tester (public reports, journal).

**How it showed.** A kill during a colleague's rename left dozens of conflict copies. One between two renames put files back under the first name. One after a long text was sent gave its author a conflict with herself.

**Cause.** The index noted no intent for renames in either direction, or for edits over 1 MiB.

**Fix.** A record notes the name that its file is about to get, and takes it if the file turns up there. Every version that is about to be sent has its sum noted, whatever its size, and renames too.

**Test.** `TestACrashInAColleaguesRenameInventsNothing`, `TestARenameAfterACrashBuildsOnTheOneThatWasSent`, `TestAnEditOfALongTextAfterACrashBuildsOnTheOneThatWasSent`.

**Cost.** One more commit of the index before each batch of renames and each large edit, and a new field in it.
