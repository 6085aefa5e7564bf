# One bad bit hid sealed unsaved work

**Found by** a tester, a model. The user was told that there was none, and to delete its directory.

**Cause.** A file that did not open was left out of the list.

**Fix.** `unsaved` and `verify` read each file through and name the damaged ones. `status` names those that do not open. The work itself is not recovered.

**Cost.** The passphrase cannot be removed until such a file is restored or moved away.

**Tests.** `TestSealedWorkThatIsDamagedIsNamed`.
