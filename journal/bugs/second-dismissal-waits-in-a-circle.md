# A dismissal that crossed a resignation can stop a space

**Found by** seed 701318 of `TestFaultSchedules`, with hosts that retire.

**How it showed.** One of two hosts resigned. The owner was offline and dismissed it too, and then appointed two more hosts and dismissed those again.
When she came back, three dismissals stayed pending. The one host lost its lease, and a device that had lost a scope kept it.

**Cause.** The host had the resignation first, so for it the owner's dismissal changed no host. It could call that confirmed only with the votes of the two leaving hosts.
Those had empty disks, and had no vote until they had heard from every host in their records. That included the one that had resigned, until its dismissal was confirmed.

**Fix.** A host that has confirmed a later change of hosts knows that enough hosts have the dismissal too. It says so to a leaving host that has no vote yet, and whose vote it is waiting for (`waitsForAsker`).

**Tried and undone.** Giving that answer to every peer that asks mends it too. But it changes what is sent in a quarter of the seeds, where nothing is stuck.

**Test.** `TestADismissalThatCrossedAResignationIsConfirmedWithTheChangesAfterIt`.
