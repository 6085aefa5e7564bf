# Removing a passphrase left a peer that could not start

**Found by** a tester, a model. One bit of a followed copy had gone bad.

**Cause.** Unsealing stopped at a file that did not open, though it can be fetched again.

**Fix.** Such a copy is dropped. A home that is stuck starts after the upgrade.

**Test.** `TestADamagedFollowedCopyDoesNotKeepAHomeSealed`.
