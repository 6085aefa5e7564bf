# A saved write was set aside when two removals of its author crossed

**Found by** seeds 157 and 2814 of the fault schedules.

**How it showed.** The owner had a write, and removed its author. The author, who had not heard, then left. The write was set aside, though it was known to be older than each cut.

**Cause.** One proof had to serve for all the cuts. The remover's word was dropped once it knew of a rival, and a date was dropped if the votes for one cut could not be ordered.

**Fix.** Each cut is met by any proof (`replicate/deadline.go`): a lease, the remover's own store, or a date. The remover names its cut in its dated receipts, so the hosts can join its word for that cut with a date for the other.
I first thought to believe any date by a cut's signer. But a crash can take a cut from its signer's disk after it has left, and the signer would then date late edits.

**Test.** `TestAWriteIsInTimeForCrossingRemovalsByDifferentProofs`.

**Cost.** 32 bytes in a remover's dated receipt.
