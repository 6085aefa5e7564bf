# A host that had lost its store was taken for a newcomer

**Found by** a tester (a model), with two scripts.

**How it showed.** Two of three hosts confirmed a removal, and one of them then lost its store. Beside the third host and an owner's device it said "in sync", and the removed reader got a new document after the lease.
In one script the owner had removed that host and added it again. In the other her laptop had been off since she first added it.

**Cause.** An owner's device calls each host that it appoints a newcomer until it has seen it catch up, and that word alone made the host a witness. It says only what that device has seen.

**Fix.** A host does not go by that word if it knows better: its home listed the space before this process got it, it has been shown a vote of its own from another disk, or the records show that it was once dismissed.
It then waits like any restored host. The owner's device says what it said before.

**Tests.** `TestAWipedHostThatIsAddedAgainIsNoNewcomer` and `TestAWipedHostIsNoNewcomerOnTheWordOfAnOwnerWhoWasAway`.

**Cost.** A host that is added again, or a new one that restarts before it has caught up, waits for a peer with a lease, or for the other hosts and perhaps the admins' devices.

**What that missed.** A home that was put back from a backup older than its appointment knew none of this, if it met the owner's device before a host that had its vote.
Now [nobody's word makes a host new](../proof.md#a-new-host). The second test has that case, and failed on it before.
