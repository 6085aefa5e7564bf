# A large space without its hosts

## The problem

In hosts-down.json all five hosts of the busiest space die for 35 s. [The tree of colleagues](overload.md#a-busy-space-without-its-hosts) failed `no-centre` in three runs of three, with a p99 of up to 21 s. Nobody had traced it.

## The arithmetic

That space has 150 devices, of which 120 are online, and 25 writes a second of 14 KB. One copy of all that is 2.9 Mbit/s, and a device's uplink has 10. So the links can carry it, if nearly every uplink is used.

A copy takes 11 ms of an uplink, and 20 ms to cross. With no queues, and perfect knowledge of who lacks what, the mean write reaches 120 devices in about 150 ms.
One write in a hundred has 56 KB, and takes 45 ms a copy, so seven doublings and their crossings take about 400 ms. Writes made without hosts are 5.6% of the steady ones, so the aim of 400 ms needs five in six of them within that.

## What the traces showed

We played that space alone on real peers, and followed single late writes back from their last reader, in the load tool's own records.

| Seen | Cause |
|---|---|
| Up to twelve hops, and medians of 4 to 25 s | The tree. A write went up and then down, and each device that left or moved cost its subtree a comparison |
| Saves of 2 to 4 s, for writes made just as the hosts died | For 150 ms no member was connected, so the device took itself for returning, and withheld its edits. It now does that only after 2 s |
| Writes that were never saved | All were public writes by an owner with no second device online. Only a publisher's receipt counts there. `no-centre` asked for more than the protocol promises, and now asks only where a writer is in reach |
| Writes that waited for the hosts | Their devices had started during the outage, and had no lease. That is [a limit](../docs/reference/limits.md) |
| 3 to 8 s after the hosts' return | Devices left the tree at once, and the hosts lacked the parents of every new write |

## The design

There is no tree, and `experiments/colleaguetree` has the one that lost. Each device calls four colleagues, in an order of its own, and is called by about as many. It names each item that it stores to those who may lack it, and asks one for each item that it lacks.
A write takes about four hops of three crossings each. No item travels twice, and nothing has to be repaired when a device leaves.

- An uplink that is full names less, so others serve in its place.
- A comparison only names the recent versions. A host or a device that returns then pulls its backlog from all its colleagues at once.
- A device keeps its colleagues for 10 s after a host has answered on a new connection.
- Whoever sends an epoch seals its key for the receiver, since the maker's envelopes cannot be passed on.

Each figure below is one seed of the simulation, with no CPU time. The times are to the last reader, in ms.

| 48 devices online, and one author of a quarter of the writes | Median | p99 |
|---|---|---|
| The tree, over four seeds | 500 to 800 at first | 1,000 to 2,200 |
| Names, paced by the write's size alone | 316 | 2,708 |
| **Paced by what the uplink has yet to send** | 285 | 626 |

| 120 devices online, who all write alike | Median | p99 | Frames | MB |
|---|---|---|---|---|
| **Four colleagues, and offers for 60 ms of the uplink** | 362 | 772 | 158,000 | 283 |
| The second hop pushes too | 338 | 768 | 153,000 | 304 |
| That, with three colleagues | 366 | 732 | 128,000 | 293 |
| That, with six | 323 | 776 | 205,000 | 323 |
| That, with offers for 35 ms | 349 | 680 | 154,000 | 295 |
| That, with offers for 100 ms | 337 | 707 | 153,000 | 316 |

Nothing matters much, since the time goes in crossings and in queues that chance makes. A second push gains 7%, costs 7% of the bytes, and delays receipts by 14 ms.
The price of naming is 5.5 small messages for each delivery, and two crossings more at each hop than a push.

## What went wrong on the way

- **All four colleagues were taken from those who had announced an address.** A third of the devices then had 20 links each and full uplinks, and the rest sent nothing. Now only one is.
- **An author asked every colleague for receipts,** and each asked it for the unsaved writes. An owner's public writes filled its uplink for up to 8 s.
- **Holding back all names while the uplink is full** made no small write quicker, and a large one took 3.1 s in place of 2.5. Each device now always names an item to one colleague.
- **The swarm itself was a loop of lateness.** When wide-space.json ran out of cores, 300 returning devices took slow hosts for dead and called their colleagues. Each late answer kept them there, and hosts went through all who had named anything for each item that a receipt was asked for.
  Six minutes after the load it had not converged. A device with no lease now waits up to 4 s for a host that is still being called. Ten such devices made 57 calls in the simulation, and now make none.

## Late hosts

A device left a host that froze for a moment in every space, and came back 10 s later. It now does so only where an item or a question has come in the last 10 s, or once the host has been silent for 4 s.
With nine quiet spaces and six freezes of 2.5 s, those spaces' comparisons fell from 128 to none. The busy space's deliveries took the same time.

## A crowd that returns

Each link with a backlog had twelve goroutines that checked signatures, and Go's scheduler knows no priorities. In the wave of wide-space.json the slowest writes spent 432 ms between being sent to a reader and arriving, against 36 ms at other times.
We tried letting all of a process's backlogs share its cores but one. The wave's p99 was 1,589 ms before and 2,296 ms after, in one run each with other changes between. With no gain shown, [the change](../experiments/devicepath/backlog-cores.patch) was taken out.

## Older faults, measured again

These are of the simulation, at `-scale 1`.

- `TestDelivery/burst` and `wave` with `-pool`, on seeds 21 to 23, had given a p99 of up to 711 ms in the burst, and up to 23.6 s for the crowd's backlog. They now give 92, 104 and 97 ms, and 11.8, 9.0 and 9.2 s. We did not find which earlier change did that.
- `TestDelivery/heal -latest`, on seed 2, has a p99 of 5.4 s while the partition heals. The slowest writes wait for chunks that they keep from the other side, while uplinks are 82% full. Nothing was tried.

## On real peers

The machine had 32 cores and nothing else to do, the round trip was 40 ms, and the homes were in memory, so fsync was free.

| hosts-down.json, delivered p99 in ms | d35610ef, seed 41 | All changes, seed 52817 | The tree, 899d50f1, seed 52817 | All changes, seed 90433 | Aim |
|---|---|---|---|---|---|
| Steady, before the kill | 139 | 153 | 153 | 142 | 400 |
| Just after the kill | 1,264 | 947 | 6,999 | 1,026 | 2,000 |
| Steady, which includes the time without hosts | 875 | 792 | 20,500 | 849 | 400 |
| Cores in use without hosts | 22 | 19 | 14 | 22 | |
| Checks | `no-centre` failed 25 times, before it was corrected | All pass | Stopped before them | All pass | |

They ran in that order. The old version ran only once, for want of time. Each run also had 3 to 10 writes that were not saved within 30 s.
**The steady aim is missed by a factor of two.** The links allow it only with pushes along nearly perfect trees. The swarm's median is 360 ms in the simulation, and on real peers many of its links probably cross a bridge too.

The wave was played with wide-space.json cut to 50 s, no host killed, and the crowd returning at 35 s. It fills 28 cores. Each figure is of one run, on seed 7, and other changes came between the two.

| | p99 in the wave | Its slowest writes: from being sent to arriving | Signing | Keys, kept chunks and opening |
|---|---|---|---|---|
| Before the bound on backlogs' cores | 1,589 | 432 | 617 | 387 |
| After | 2,296 | 40 | 667 | 1,338 |

So the wait that the bound was for has gone, but **the wave is no quicker, and misses its aim of 1,000 ms.** The rest looks like waits for a new key. We have not ruled out that the bound lengthens those, since a wide scope's envelopes travel as bulk.

On 12 cores that compilers shared, the same program and seed collapsed: the median delivery in all spaces rose to 4 s, and the run had not converged 27 s after the load. Without hosts the run needs 22 cores, against 15 with them.

## The rules of the swarm

With no host in reach, each device of a large space calls four colleagues for each scope, in an order of its own. One of them has announced an address, if any has. A writer makes sure of two other writers, for their receipts.

- A device **names** each new item to the colleagues that may lack it, no faster than its uplink could send it. It pushes only its own writes.
- It asks one colleague for each item that it lacks, and another if that one's link fails or 2 s pass. Each owes only a few items at a time, so a backlog comes from all of them at once.
- A comparison names the recent versions in the same way, and ends once they have come. So a host that returns pulls what it has missed from all its devices.
- Whoever sends a colleague an epoch also seals its key for that colleague.
- A device keeps its colleagues for 10 s after it has connected to a host again. One with no lease calls none for up to 4 s, while a host may only be slow.
