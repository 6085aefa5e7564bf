# F24: a folder sent a late edit as its own

**Found by** a model developer, with the fix of W4.

**How it showed.** A folder had merged an edit that was made after its author's removal. The merge was set aside, and the file, with the late words in it, was sent as a new edit.

**Cause.** Any version of this device's that was set aside counted as work that the file had to keep.

**Fix.** A merge counts so only if it has work of this device's that is set aside itself (`hasLateWork`).

**Test.** `TestAFileThatHasAMergeOfALateEditDoesNotSendItAsItsOwn`.

**Cost.** None.
