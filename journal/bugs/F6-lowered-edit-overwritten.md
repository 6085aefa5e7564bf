# F6: the offline edits of someone lowered to reading were overwritten

**Found by** a model tester (clients).

**How it showed.** His files were replaced with a colleague's text, and the folder said `in sync`.

**Cause.** His versions were not yet set aside when the colleague's arrived, so they counted as being in the history.

**Fix.** On a device that may not write, a file whose own version is neither saved nor set aside does not give way (`checkFooting`).

**Test.** `TestOfflineEditsStayOnTheDiskOfSomeoneLoweredToReading`.

**Cost.** Those files are brought up to date a few seconds later.
