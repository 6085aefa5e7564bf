# A restore brought back a version that was erased where it had moved to

- **Found by** a model tester.
- **Cause.** Only the erasure of a whole document was noted at the place that it came from. And a restore that crossed such a note stayed.
- **Fix.** A device that reads both ends also notes the erasure of the version that the move made. That refuses a restore, takes back one that crossed it, and asks the old place's admins to erase that version.
- **Tests.** `TestAMovedTextWhoseVersionWasErasedAtTheOtherEndIsNotRestored` and `TestARestoreThatCrossedTheErasureOfAMovedVersionIsTakenBack`.
