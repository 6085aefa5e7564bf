# A cut-off host served by a lease that had been shortened

**Found by** a tester, a model, on the real programs.

**How it showed.** One host of three was cut off under a lease of 72 h. The owner went back to 60 s and removed a reader, which was called confirmed. The host sent him a document 65 s later. So did a colleague who had been removed just before.

**Cause.** `tightenings.unheard` waited only for present members' devices.

**Fix.** It waits for hosts too, and for former hosts and members until they say that they know they are out, or their old lease has ended.

**Test.** `TestARemovalWaitsForWhoeverMayStillServeByTheOldLease`.

**Cost.** If such a peer is gone for good, removals stay pending for the rest of the old lease.

**Relays** cast no votes, so nobody can wait for one to hear. A relay is of no use without its host, so it now serves for 60 s at most, whatever the lease (`TestARelayServesByNoLongLease`). After a change to less than that, a removal waits those 60 s in a space with relays.

## After a lease of none

Nobody waited for a former host where the old lease was `none` (A14). One that is disconnected and still serves sends the others just what a dead one does, and no time ends its right to serve. Only a person can know which it is.

**Fix.** The removal stays pending and names that host, until it says that it has heard or an owner gives it up. `host remove` does that, by revoking the host's appointment again when it is out already, so no new kind of record is needed. The first dismissal does not count, since it is made without being shown the wait. A host that left before the lease was `none`, or came after it was shortened, is not waited for.

**Test.** `TestARemovalWaitsForAFormerHostThatHadNoLeaseUntilItIsGivenUp`, and `TestAnOwnerGivesUpAFormerHostThatHadNoLease` for the command.

**Cost.** One command for each host that was lost under such a lease. Removed members are not waited for there, since they could pass on what they have in any case.
