# A cut-off host served by a lease that had been shortened

**Found by** a tester, a model, on the real programs.

**How it showed.** One host of three was cut off under a lease of 72 h. The owner went back to 60 s and removed a reader, which was called confirmed. The host sent him a document 65 s later. So did a colleague who had been removed just before.

**Cause.** `tightenings.unheard` waited only for present members' devices.

**Fix.** It waits for hosts too, and for former hosts and members until they say that they know they are out, or their old lease has ended.

**Test.** `TestARemovalWaitsForWhoeverMayStillServeByTheOldLease`.

**Cost.** If such a peer is gone for good, removals stay pending for the rest of the old lease.

**What remains.** Nobody waits for a relay, which keeps writes for 10 minutes, or for a former host where the old lease was `none`.
