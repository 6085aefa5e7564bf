# Ordering a write against a removal, without hosts

**Problem.** A colleague who had a write in time told the remover's device how long ago it came. That saved write was still disputed in five cases.

| Case | Cause |
|---|---|
| The colleague had edited it | His word was dropped as needless if it came while his edit still supported hers |
| Either process restarted | Ages were in memory |
| They met over 15 times as long after the removal as the write was before it | The allowance for drift counted only back from that meeting |
| A colleague relayed the notice of a retirement | The relay is a second cut, which the retiring device had not made |
| The remover was the admin of a group alone | The word could name any scope, so the gate sent it only to admins of the space |

| Option | Why not |
|---|---|
| Wall clocks | One wrong clock makes a late edit count |
| The note in shared memory that hosts use | It ends at a sleep and after an hour, and exists only on Linux |
| The hosts' dates, with each admin's device as a host | They need a round trip and a signed receipt for each version, and a restart ends their clock's run |
| **A stored stopwatch on the boot clock** | Chosen |

Each device has a stopwatch for each such space, so it ties no two identities together. It never counts more than has passed. Within one boot it also bounds what has passed from above, and a wall clock that jumps ahead only widens that bound.
A message is sent before it arrives, so one reading in one direction is enough. It rides in the `Clock` message, which members of these spaces already send on each connection and each hour.

Counting back from the next meeting needs an upper bound only from the remover. Counting on from the last one needs it only from the witness, and only until the write. So after the write, both may reboot.

**Cost.** About 80 bytes in the store for each version from another device, thinned past 2,048 of them, and one entry for each member that is replaced at each connection. No new message or timer.

**Tests** are in `sim/stopwatch_test.go`. `TestNoMeetingPutsALaterMomentFirst` plays 50,000 histories with drift, reboots, frozen machines and clocks that are set. [What stays disputed](what-stays-disputed.md) has the rest.
