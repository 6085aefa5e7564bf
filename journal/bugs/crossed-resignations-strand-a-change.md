# Two resignations that cross a change of hosts keep it from being confirmed

**Fixed** by [rosters](../rosters.md): a host that has resigned stays one until it has helped to sign the next list. The test is `TestAChangeOfHostsIsConfirmedThoughMostHostsResignedAcrossIt`.

**Found by** the simulation, in the fault schedule "1210 with hosts that retire". That schedule has since changed.

**How it showed.** A space had three hosts. While two were cut off, a series of changes appointed and dismissed others, and the two resigned without having heard of any of it. Four minutes after the network healed, a dismissed host still had its copy. The host that stayed called itself cut off, and so did one device. A new write was replicated all the same.

**Cause.** The first of those changes needs a vote from one of the two. A former member is told only of records in the past of its removal (`checks.mayName`), and their removals are their own resignations, so neither is ever asked. The host that stayed therefore confirms none of the later changes, and the dismissed host goes on waiting for its dismissal to be confirmed.
`pastAsking` and `leftOnTheirWord` count a former host only if it has voted for the change, and `knownToBeOut` only on its own dismissal.

**Why it stayed open.** Counting a resignation as a vote is not known to be safe: the two were a majority, and may have confirmed another change before they left. A fix has to get their last votes, or tell them of the change.

**Tried and undone.** Not waiting for a host that had resigned without seeing the change, once it had voted for its resignation. That mended the schedule.
But its tester, a model, had such a host lose its disk after that vote and come back on the other side of a partition. Both sides then had a majority, and a removal was called confirmed while the removed reader still got new documents. A change that waits is the lesser fault.

**What mended it.** In that schedule all peers converged within a minute once the owner had added one of the two again.
