# F11: a crash invented work in a folder

**Found by** a model tester (public reports, journal).

**How it showed.** A kill during a colleague's rename left dozens of conflict copies. One between two renames put files back under the first name. One after a long text was sent gave its author a conflict with herself.

**Cause.** The index noted no intent for renames in either direction, or for edits over 1 MiB.

**Fix.** A record notes the name that its file is about to get, and takes it if the file turns up there. Every version that is about to be sent has its sum noted, whatever its size, and renames too.

A test that cuts the power before each step of each operation then found one more: a new file that was sent, and then edited, renamed or deleted before the next start, became a conflict copy, was doubled or came back. Its document's ID is now chosen and noted first.

**Test.** `TestACrashAtAnyStepInventsNothingAndLosesNothing`, `TestANewFileThatACrashLeftUnrecordedIsItsDocuments`, `TestACrashInAColleaguesRenameInventsNothing`, `TestARenameAfterACrashBuildsOnTheOneThatWasSent`, `TestAnEditOfALongTextAfterACrashBuildsOnTheOneThatWasSent`.

**Cost.** One more commit of the index before each batch of renames or new files and each large edit. New files are made durable before they are sent.
