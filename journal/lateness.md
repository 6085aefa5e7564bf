# More ways in which lateness made work

## The problem

After [the first round](overload.md), three workloads still fell behind: many small spaces, a burst in one space, and the largest spaces after a partition.
We counted messages, signatures and dials for each delivery with [a patch](../experiments/lateness/README.md), and profiled smaller copies of each.
All runs are at a round trip of 40 ms, with the peers' homes in memory, so fsync was free. Times are in ms.

## A feed that waited for the backlog

A reader's feed that was one second late yielded to all else that the reader lacked, since new writes may build on that. After a partition that is a whole backlog.
So one second became twenty, and only on the uplinks that were full already. The `heal` benchmark has room to spare, and never showed it.

These are of the simulation: 5 hosts and 5 relays at 25 Mbit/s, 150 readers, and 30 s apart at 3.4 writes a second. Each cell is the median and the slowest of the first 10 s after the heal.

| A late feed | Seed 102 | 103 | 104 |
|---|---|---|---|
| Yields to everything, as before | 4,711; 11,789 | 18,822; 21,240 | 7,741; 8,909 |
| Passes blobs that were asked for | 860; 4,803 | 2,655; 7,428 | 3,660; 7,197 |
| Passes the backlog's listings | 4,799; 11,720 | 3,795; 18,177 | 7,015; 7,843 |
| **Passes both** | 794; 4,867 | 753; 2,827 | Not run |
| Both, and blobs that were asked for count as large writes | 836; 5,657 | 972; 2,567 | 1,140; 11,129 |
| That, and no write is ever demoted | 785; 6,870 | 687; 10,782 | 688; 2,169 |

The backlog took 30 to 36 s in every row. The feed still yields to an item that the reader has asked for by its ID, which is what a parked write waits for.

**Two wrong guesses.** On real peers, readers asked for the whole backlog as urgent, and 335 changed their primary in 10 s. A bound on urgent requests changed nothing in the simulation.
Waiting a second for a late primary did not lower the count of failovers there, and made both seeds slower.

**On real peers the gain is not shown.** One space of that workload, with its large removal, ran once on 6 busy cores before and after all the changes here.
The steady p99 was 21,762 and 20,706, and the median just after the heal 14,046 and 16,969. An earlier run with the old feed had writes that never arrived in time.
In the runs on real peers, the slowest writes did not wait in a feed, but were sent late. In a trace of that earlier run, such readers had changed their host and their carrier, and links stalled or recovered 860 times in 10 s.
Newcomers also each check 8,500 records. The simulation has no large removal and no CPU time. That is where to look next.

### What the links allow

In the space with the large removal, about 3.4 writes of 44 KB are made each second of a 45 s partition, and about 175 readers miss each. That is 9.4 Gbit.
Its share of the community's uplinks is 20 of 25 Mbit/s, of which new writes take about 170 Mbit/s. So the backlog needs 29 s at least, whatever the design, unless devices carry some.
While apart, the busier side needs 2.7 × 44 KB × 175 = 166 Mbit/s of its 250 if the peers fall evenly, and they seldom do.

## Two carriers at once

A reader that moved went on hearing its former carrier for up to 4.5 s, and after 0.5 s asked its host for whatever had yet to come. In a flood it got most versions twice.
The first version that comes twice now ends the change, since it shows that the two feeds have met.

| `TestAHostThatFallsBehindKeepsItsCarriers`, which allows 11% of second copies | Seeds that pass |
|---|---|
| Before | 5 of 9 |
| No routine comparison while a named version is missing | 6 of 9 |
| Each carrier is told to skip what the other has brought | 6 of 9 |
| The first, and the earlier brake | 7 of 12 |
| **Those, and the change ends when the feeds meet** | 12 of 12 |

Skipping loses the race, because both carriers send the same versions at about the same time.

## The brake

It came on at 2 s of queue, and held a flooder in a tree within 2 s on 2 seeds of 6. At 1.5 s it did on 5, and at 1.25 s on all, after 1.0 to 1.8 s.
The cost is that a chance clump of large writes holds their authors more often.

## Keys, once more

With wide-space.json on 12 cores, the returning devices filled the machine. Devices then signed 4,289 items a second in place of about 200, nearly all of them envelopes, and a delivery cost 1,565 µs in place of 600.
Writers gave up on the remover's key 5 s after the removal, however late everything was. In a smaller run, each of the five that made a key during the wave was still catching up.
One more key costs every reader two signatures to check. So a writer now waits while it catches up, and for as long as its peers are late, up to 20 s.

With all the changes here, the same run signed 1,577 items a second in its last 10 s, and a delivery cost 861 µs. So the loop is weaker, and not gone. Twelve cores still do not catch up within the run.

The cost is that a save in a wide scope can wait that long, if access has just been revoked and the device is behind.

## Heads

No peer merges an application's own chunks or public versions, so a busy document gathers heads, and more when deliveries are late. Each read opened them all: 36 for each delivery, late in a burst.
A device now remembers each head's weight, and opens only new heads and the one that it shows. One deletion or rename among them brings back the full rules.

| `hot-fifty.json` on 6 full cores, seconds 20 to 30, one run each | Devices' µs a delivery | Heap, MB | Choosing the head, share of the profile |
|---|---|---|---|
| Before | 488 | 1,291 | 15% |
| Weights, and a search for replacements that refreshes only new documents | 395 | 868 | 2% |

After a burst, admins' devices spent another 7% of all devices' time on reading public histories for a withdrawal. They now open each version once. That was not timed by itself.

## Many small spaces

| Work that followed from no change | Before | After |
|---|---|---|
| Reports of load, for each delivery. One crowded moment left a space's hosts booked for good | 1.03 | Under 0.45, in a run whose first 30 s still had the bookings of its set-up |
| Packets that begin with a comparison's message, for each delivery. A link now starts its routine ones together, every 10 s | 0.80 | 0.25 |

The two were timed only together. Devices' 300 dials a second are all first calls of a space's hosts, by their callers. We infer that they follow from changes: ten devices start each second, and each grant brings new hosts.
In a fifth of the workload, hosts' polling of cards was under 2% of their time, so it stays.

## At full size

These are of 32 cores that ran nothing else, with the counters built in. Each cell is one run, and the old and the new alternated. There was no time for three seeds of each.
"First" has the weights, the released carriers and the rounds. "All" has every change here, and others of that hour.

| p99 delivered | Seed | 899d50f1 | First | All | Aim | Checks |
|---|---|---|---|---|---|---|
| long-tail.json: steady; the burst | 7101 | 168; 2,319 | 91; 203 | | 90; 130 | Not run |
| | 7201 | | | 109; 486 | | All pass |
| hot-space.json: steady; the burst; a host is killed | 7102 | 582; 1,573; 330 | 279; 570; 224 | | 130; 250; 250 | Not run |
| | 7201 | 449; 1,482; 320 | | 228; 576; 323 | | Not run |
| wide-space.json: steady; a host is killed; 300 return | 7103 | | 582; 276; 1,167 | | 400; 1,000; 1,000 | Not run |
| | 7203 | | | 432; 630; 1,468 | | All pass |
| largest-spaces-one-machine.json: steady; all return; apart; healing | 7202 | | | 9,817; 10,525; 11,979; 20,500 | 1,000; 4,000 | `no-centre` fails 11 times in 70,304 |

**Every workload still misses an aim.** In its burst, long-tail.json takes 30 of the 32 cores. Over the two runs of seed 7201 with all the changes, the machine's host withheld 623 s of CPU.
The slowest steady writes of the wide space wait for a new key. The largest spaces have a p99 of 9,066 before any event, which is not traced.
We suspect the first seconds, since the tool caps the links only as the load begins. Their p99 was 120 s at 1246fbb, and 899d50f1 was not run.

## Starving

A third of hot-space.json, with no burst, on the new code. The figures are of seconds 20 to 30.

| | Hosts' messages a delivery | Devices' signatures checked | µs on hosts; on devices | Steady p99 delivered |
|---|---|---|---|---|
| Six cores | 2.32 | 1.08 | 280; 590 | 89 |
| Two cores, 85% full | 2.52 | 1.07 | 209; 444 | 375 |
| Every fsync takes 400 ms | 2.77 | 1.09 | 289; 557 | 69, and 1,605 saved |

So a slow disk adds a fifth to the hosts' messages, and no CPU. Once the cores are more than full, hosts still send about twice the messages for a delivery, and after a heal on full uplinks four times as many.

## What a redesign should do first

Twice the writes add only an eighth to the CPU of long-tail.json, so most of it is fixed. The hosts' profile is flat, and follows packets and not messages.

| Hosts | Share |
|---|---|
| Go's scheduler and system calls, for 9 to 11 socket writes and about 50 sleeps a delivery | 20% |
| The load tool's delay line, and its checker's `status` | 17% |
| Signatures | 10% |
| Garbage | 9% |
| Handshakes | 5% |
| Stepping every space of a link at each renewal | 5% |

1. **Hints,** 3.2 a delivery in 1.4 packets, and **pings with their pongs,** 2.4 in 2.0, are two fifths of all packets. One message of progress for each link would replace both.
2. **A pong wakes a second goroutine,** and often a thread. One loop for the sockets would end that.
3. **A renewal should step only the spaces whose answer has changed.**
4. **On busy devices,** checking signatures is 36%, the event stream with its reader 18%, and storing 10%.
5. **A document of text with many heads** still takes the node's lock for each, at every read.
