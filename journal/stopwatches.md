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

**Cost.** About 80 bytes in the store for each version from another device, thinned past 2,048 of them, and one entry at each connection. No new timer.

## Chains

A write was still disputed if the two met only long before and long after, though a third writer had met both near the time. Each message says that one reading came before another, so any path of messages from the witness to the remover bounds the order.
Waiting on one stopwatch adds to the lead. Going back on it takes from the lead, and needs one boot. `clocks.Chains` finds the best path, and replaced the two rules above, which are its paths of one step.

| Option | Why not |
|---|---|
| Every `Clock` message passes on the latest reading of every device | It costs each connection a list of the members, and misses a go-between who met the remover first |
| Keep only the last meeting with each device | The meeting that matters is long replaced when the remover asks |
| **Keep 16 with each, thinned so that those around an absence stay, and send them when a remover asks** | Chosen |

A first draft counted on across any two runs of a go-between. But a crash can take readings that were sent and never stored, and the count then goes on from an earlier point. So a later run counts only if the device itself names it.
Of 20,000 random histories with four devices, the two's own meetings ordered 5,445 and chains 1,175 more. None was put in the wrong order.
It costs up to 2 KB in the store for each device that was met, and one question and answer on each channel of a remover who is in doubt.

On Windows the boot is named by the time at which the registry's hardware key was made. That code is compiled, and has never been run.

**Tests** are in `sim/stopwatch_test.go`. `TestNoMeetingPutsALaterMomentFirst` plays 50,000 histories with drift, reboots, frozen machines and clocks that are set. [What stays disputed](what-stays-disputed.md) has the rest.

## The rule in full

Without hosts there are no leases or dates. What the remover's device lacked is in time if the writer left by choice, or if a writer who stays tells that device that it had the version before the cut was made.
Each device stores when such things happened by a stopwatch, which runs on the machine's boot clock. It also keeps some of its meetings with each other device. The remover's device looks for a chain of meetings that leads to it from the witness, through up to three other writers who stay, and allows a fifteenth for drift. Anything else is disputed.
