# One bad bit hid sealed unsaved work

**Found by** a tester, a model. The user was told that there was none, and to delete its directory.

**Cause.** A file that did not open was left out of the list.

**Fix.** `unsaved` and `verify` read each file through and name the damaged ones. `status` names those that do not open. The work itself is not recovered.

**Cost.** The passphrase cannot be removed until such a file is restored or moved away.

**Tests.** `TestSealedWorkThatIsDamagedIsNamed`.

**Found again** by another tester. After an interrupted `device passphrase`, files that were still plain were skipped, and the user was told to delete their directory. `unsaved` now refuses until the peer has finished sealing: `TestUnsavedWorkIsNotCalledAbsentWhileAHomeIsHalfSealed`.
