# The simulation's passed-on retire was in the form of 0.4.0

**Found by** seed 85 of `TestFaultSchedules`, with a removed signer.

**How it showed.** A retired laptop gave an admin a new grant, which turned out void. Her writes under it were set aside, though she could write all along.

**Cause.** The fault was the test's. It drafts that retire by hand, and had not followed when the program began to [mark retires as heritable](upgrade-undoes-redaction.md). So it played one of 0.4.0, which leaves no heir.

**Fix.** It drafts the retire as the program does. That changes 400 of the first 3,000 schedules of this kind, so the seed was also played with its old bytes and with every retire read as heritable. It passed.

**Test.** `TestAWriteUnderAVoidGrantCountsIfItsAuthorCouldWriteAllAlong` has both forms. After a retire by 0.4.0, such a write still waits for review.

**Cost.** None.
