# A stale base passes behind an upload

**Found by** a model tester.

**How it showed.** A deletion, a restore or a rename with `base` succeeded, and displaced a large `put` that had been under way on the same device.

**Cause.** The base was checked before the request waited for the document's turn. Only `put` and `commit` checked it again.

**Fix.** Every operation on an existing document carries its check to its first write, through `Vault.Provided`. It also waits for the turn before it has any effect, such as taking a public copy down.

**Test.** `TestARequestThatWaitsForAnUploadIsStillHeldToItsBase`.
