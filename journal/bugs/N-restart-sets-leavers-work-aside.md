# A restart away from the hosts set a leaver's work aside

**Found by** a model tester, on real processes.

**How it showed.** A writer left while the hosts were out of reach. A colleague's device went on showing her work until it restarted. It then listed the work as set aside until it met a host.

**Cause.** After a cut, a device keeps its view until the hosts' vouches can have arrived. It knew that it was doing so only in memory.

**Fix.** It stores a mark for each signer whose work it keeps in view, and another when it has counted again (`replicate/keptview.go`). A start gives back the support
of that signer's items from before the first mark, unless the second follows. It signs no vouch for that.
The records alone would not do: they do not say whether the device has counted again, so each restart would bring back a late edit that had been set aside.

The fix was undone once, when seeds 157 and 2138 failed with it. Both showed older bugs, [W10](W10-crossing-removals.md) and [W12](W12-leaver-keeps-her-view.md).

**Tests.** `TestARestartAwayFromTheHostsKeepsALeaversWorkInView` and `TestAViewThatIsKeptThroughARestartEndsForGood`.

**Cost.** A small entry in a device's store for each signer and scope that a cut touches, and one more for the scope. No fsync.

The first mark used to follow the cut in the store, so a torn write could leave the cut without it. It now goes ahead of the cut (`TestATornWriteOfACutKeepsALeaversWorkInView`).
On a full disk it waits with the cut (`TestACutThatComesWhileTheDiskIsFullKeepsALeaversWorkInView`).

**What is left.** A cut from before the upgrade has no mark. If the device had not caught up with a host since, the upgrade leaves the work [disputed](../verdicts.md) on that device until it meets a host.
