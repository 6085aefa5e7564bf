# F12: a rename doubled a large file that was being sent

**Found by** a model tester (clients).

**How it showed.** The old directory came back, with a second document.

**Cause.** The finished upload was dropped because its file had left its name, though the document had been written.

**Fix.** It is recorded all the same, and the file counts as missing, so the rename is followed as any other.

**Test.** `TestALargeFileThatIsRenamedWhileItIsSentIsOneDocument`.

**Cost.** None.
