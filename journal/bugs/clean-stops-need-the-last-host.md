# After clean stops of all three hosts, two did not deliver

**Found by** a tester, a model, on the real programs.

**How it showed.** Hosts A, B and C were stopped in turn. A and B started again, and the space waited for `host release`. Killing them instead did no harm.

**Cause.** B had [parted](../proof.md#a-planned-stop) from C, and so could not use its note until C had stopped waiting. C had, by stopping, but nobody could tell B.

**Fix.** A waiting host that is stopped has every confirmed cut. It ends its wait, and gives the owners' devices in reach a last lease. Any lease that began after the parting took C's word, so it shows B that the wait is over.

**Test.** `TestTwoOfThreeHostsDeliverAgainAfterAllWereStoppedInTurn`.

**What remains.** B still waits if C crashed, or no owner's device has run since C stopped. To B that looks like a C that is cut off, and still waits.
