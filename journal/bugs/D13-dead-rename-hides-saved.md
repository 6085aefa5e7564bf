# A rename that could never be read became current

**Found by** the model tester "saved".

**How it showed.** A phone renamed a document offline while its only version was replaced and erased. `get` then failed for everyone.

**Cause.** The head with the longest history was shown, whether or not its content exists.

**Fix.** Heads that are in doubt come after the others. Every peer works doubt out from the same items, so they still agree.

**Test.** `TestARenameThatCannotBeReadHidesNoWholeVersion`.

**Cost.** A concurrent edit of an erased version is shown only once a writer has found it whole.
