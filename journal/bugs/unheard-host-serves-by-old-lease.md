# A cut-off host served by a lease that had been shortened

**Found by** a tester, a model, on the real programs.

**How it showed.** One host of three was cut off under a lease of 72 h. The owner went back to 60 s and removed a reader, which was called confirmed. The host sent him a document 65 s later. So did a colleague who had been removed just before.

**Cause.** `tightenings.unheard` waited only for present members' devices.

**Fix.** It waits for hosts too, and for former hosts and members until they say that they know they are out, or their old lease has ended.

**Test.** `TestARemovalWaitsForWhoeverMayStillServeByTheOldLease`.

**Cost.** If such a peer is gone for good, removals stay pending for the rest of the old lease.

**Relays** cast no votes, so nobody can wait for one to hear. A relay is of no use without its host, so it now serves for 60 s at most, whatever the lease (`TestARelayServesByNoLongLease`). After a change to less than that, a removal waits those 60 s in a space with relays.

**What remains.** Nobody waits for a former host where the old lease was `none`. One that is disconnected and still serves sends the others just what a dead one does, which is nothing, and by the owner's choice no time ends its right to serve.
So a rule must either call a removal confirmed while such a host may serve, or never confirm one again once a host has died. Only a person can know which it is.
That is no limit, since [the owner could be asked](../limits-tried.md#those-that-were-refuted).
