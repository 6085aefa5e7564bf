# Healing on capped links

After a partition, p99 delivered was 22 to 40 s on 70 machines, and convergence took twice as long as in the release.
At twice the rate the backlog outlasted the checks' 60 s. [The runs](real-links.md) have those figures.

Every frame of a run on one machine was traced: half of `real-links-small.json` at 40 ms, with a reconnect wave at 15 s, a partition from 30 to 75 s,
the cascade at 40 s, and the end at 105 s. "The short run" below is that. Its links are simulated, and each figure is one run.

## What the trace showed

Of 1,932 MB that the hosts sent in the 50 s after the heal:

| Finding | Size |
|---|---|
| One primary was full for all 50 s, while seven of the nine hosts were under half used | |
| A newcomer to 30,000 grants left a slow host, which went on sending them all | About 17 MB each for 9.7, to up to 39 devices |
| Devices fetched from the standby what was still queued at the primary, or the reverse | 172 MB |
| A host got the backlog from each host of the other side | 85 MB of the 150 MB that were not live |
| A host's link to another host took its turn among that space's readers | About one item a second, so a live edit waited 3 s for its parents |

So about a quarter was wasted. But the imbalance cost more than the waste.

## Options

| Option | Outcome |
|---|---|
| Give catch-up more shares | Not built. It moves the wait to live writes, and leaves the idle hosts idle |
| Move devices to another primary | Not built. What is queued on the first is sent twice, and each move costs a comparison |
| Hosts take turns to compare, as a starting host does | Not built. Comparisons are two-way, so four hosts can wait for each other in a ring |
| **A full host sends what has waited 300 ms bare, and the device pulls the blobs** | Chosen. The queue is at the one peer that knows what it has, so each item is asked of one host, and a host with room sends more |
| **Senders name a backlog first, and a host skips what another has named** | Chosen. Repeats between hosts fell from 21% to 10% in the simulation. It needs no waiting |
| **Hosts' copies get 64 shares** | Chosen. The worst delivery in a simulated heal fell from 1.4-3.6 s to 0.4-1.1 s in four seeds |

Blobs used to follow a listing unasked. That saved a round trip, but tied them to one host, and it is gone.

## Figures

p99 in ms. "Before" is `c21a6dd`. "After" has two runs where there were two, the second with the last two fixes below.
Runs marked † were on a busy machine, and the rest on one that only two or three runs shared. No figure is from separate machines.

| The short run | Target | Before | After |
|---|---|---|---|
| Healing, saved | 300 | 238 and 516 † | 343 and 1,026 |
| Healing, delivered | 1,000 | 6,660 and 9,720 † | 1,605 and 2,720 |
| Whole steady phase, delivered | 250 | 399 and 10,953 † | 347 and 354 |
| Reconnect wave, delivered | 1,000 | 368 and 383 † | 368 and 427 |
| Fully current after the heal | 10,000 | 23,100 and 41,551 † | 13,633 and 14,910 |
| Convergence | 10,000 | 12,342 and 26,030 † | 308 and 4,990 |
| Items that hosts sent twice in the 50 s, in MB | | 257 † | 65 and 112 |

Saves in the healing are no better, and may be worse. One machine does not show the wave's tail that 70 did, so whether that is mended is not known.

Three times the rate loads these hosts about as twice the rate loaded those of the 70 machines. Only the run at twice the rate, after, had the checker's drill.

| | Twice, before | Twice, after | Three times, before | Three times, after |
|---|---|---|---|---|
| Delivered before any event | 532 | 527 | 2,512 | 947 and 901 |
| Delivered in the healing | 15,986 | 16,969 | 71,111 | 38,372 and 41,551 |
| Convergence, in s | 54 | 37 | Over 60 | 42 and 40 |
| Violations of `exact-holdings` | 0 | 0 | 81 | 0 and 0 |
| Of `no-centre` | 0 | 0 | 397 | 21 and 7 |
| Of `honest-answers` | 1 | 0 | 15 | 11 and 1 |

The listed failures of `no-centre` are now deliveries of 10 to 11 s, with one of four hosts in reach. The last one of `honest-answers` was a host that lacked a version 10.2 s old.
The simulation showed the same in 2 of 16 heals at that rate, the worst at 12 s. A host only hints at what it got from another, and the receiver counted on it as if it had pushed.
The receiver asked the slow host that had promised the item, and forgot the hint after 5 s. Hints could also wait 5 s in a queue without their sender saying that it lagged.
Now a waiting hint counts as lag, and a hinted item that is 1.5 s late ends the count on its host. The load run was not repeated.
At twice the rate the hosts sent 6.0 GB, of which 0.6 GB were repeats or went into the partition.

| `overload.json`: one space at ten times what its hosts can carry | Target | Before | After |
|---|---|---|---|
| Other spaces, saved | 150 | | 164 and 242 |
| Other spaces, delivered | 250 | | 403 and 1,026. Before the burst all spaces had about 1,000 |
| Useful bytes | 90% | | 97% twice |
| The backlog clears, against the 42 s that the three uplinks need | 52 s | 96 s or more; `nothing-lost` and `exact-holdings` fail | 45 s twice |

In `split.json` convergence took 6.7 s. A returning device got at most 1.02 times the bytes allowed, and a new member 1.12 at p99 and 1.56 at most, which misses.
No device got the large graph twice: the most was 12 MB for 9.7. The largest repeat left, 25 MB of 2,138, is an item that a comparison and a live push both send.

## Wrong answers that the runs found

None of these was new, and each now has a test in `sim/heal_test.go`, but the last.

- A host that was added in a partition was confirmed as soon as the records crossed. With the senior host it was then half of four, and both said "in sync" without 45 s of writes.
  A restart between the confirmation and the catch-up still forgets that the old majority is needed.
- A host only hints at an import that it got from another. One that was in step with it called itself current while the import was queued on the third.
- Writes waited for their parents for 10 s and were dropped, and `status` looked at neither.
- A host that stopped trailing told its devices so before it had passed on what it had just received. This was found by reading, and has no test of its own.

## Who gets a full uplink

Leaving everything that was queued out of a comparison's findings once raised the copies in a simulated overload from 6,305 to 6,621. That was chance: other seeds gave 6,068 to 6,434 either way.
The repeats came from a host that got its copies 35 s late, and passed them to readers who had fetched them long before.

| Fault | Remedy | In the simulation |
|---|---|---|
| Echoes between two full hosts cross both their queues, so that window fell to 8 KB and its 64 shares went unused | Such a path aims at three times the queue | Hosts had everything after 11 s, not 43. Copies: 6,034 to 6,150 |
| A link waited at the uplink for a crowded backlog's turn, with another space's write behind it | It asks for whichever the uplink would serve first | That reader is no longer 180 to 240 ms after the others |
| Going bare emptied an overloaded space's queues, so its next writes went first again | A space that is a second behind stays late | Of 240 writes in another space, 3 took over 200 ms, not 14 |

In a burst's first three seconds other spaces still wait up to 750 ms there, behind hosts that have not yet measured their uplinks.

None of that shortens the slowest deliveries of a heal. With hosts about half full before the backlog, the largest space's live writes need more than their share, and its readers wait up to 20 s for blobs.
These were built and dropped, since in 8 to 12 seeds at four rates they changed less than the seeds differ:

- listings and comparisons that pass requested blobs, and count as late writes;
- late writes' blobs with 16 shares and not 8, and hinted items fetched as live ones;
- one share for all spaces' catch-up together;
- sending superseded versions bare at once.

Twice the rate on 50 Mbit/s hosts, with the kernel's TCP at `--scale 0.015`, was run after the first remedy and after all three. `no-centre` passed both times, and healing's p99 delivered was 66 s and over 59 s.
Both backlogs outlasted the minute. In the second, two hosts spent the last minute on the graph of 30,000 grants, and at least six newcomers got all of it from each.
The likely cause is that a peer asks everyone once two hosts have been slow to begin. That is not mended.

## The closed connection

`hash-grants-nothing` failed twice on 70 machines, and it was the load tool. Each machine stopped its hosts 120 s after the load. In both runs the machine that
reported the failure was still in its drill then, by 6 s and by 28 s, so the host went between the made-up hash and the real one. A machine now stays while another needs it.

## Writes that a partition leaves unsaved

The short run leaves 15 writes unsaved for 30 s. In a trace of their receipts, each author held a lease and had only readers in reach, or nobody.
A reader's receipt [cannot save a write](lease.md), since a demoted writer and any reader could then make a backdated edit current. That stays.

## Wrong guesses

- That giving hosts' backlogs more shares was enough. Alone it changed nothing: a late live write still waited among the readers, and the rest behind it.
- That the estimate of the uplink was at fault in overload. It read 140 to 200 Mbit/s, and once 2, only while the machine had six times more work than cores. Otherwise it stayed within 80 to 105.
  On such a machine `split.json` fails `no-centre` and takes minutes to converge.
- That push-back could bound a backlog at twice the rate. It slows each writer to one write in 2 s, and there thousands write less often than that. Only capacity that is used helps.
