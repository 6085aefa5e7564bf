# The Rename dialog put back a name that a colleague had changed

- **Found by** a model tester of the apps.
- **How it showed.** Save, in a dialog that was open during a colleague's rename, silently restored the old name.
- **Cause.** The dialog sent the name that it had been opened with.
- **Fix.** It reads the name again first. If that has changed, it says so and writes nothing until Save is pressed again. A field that was left alone takes the new name.
  The move names the version that was read, so the peer refuses it if a rename comes in between. A rename that has yet to reach the device is concurrent, and the later one wins.
- **Test.** `TestTheRenameDialogDoesNotUndoAColleaguesRename`, `TestARenameJustAfterSaveIsNotUndone`.
