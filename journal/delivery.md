# Delivery in the largest spaces

## The problem

On largest-spaces.json, 0.3.0 delivered the median write in 565 ms before any fault, one in a hundred in over 10 s, and took 40 s at the median while healing.
The load tool's trace put 14 s of the slowest writes' 16.5 under "until the reader was sent it late": hosts had more readers than uplink, dropped the live copies, and repaired them as backlog.
Its answer was more full hosts, up to 21, each of which needs a copy of every write from the others.

## The roofline

| Resource | Needed | There is | So |
|---|---|---|---|
| The author's uplink and two hops | 69 ms at the median, 96 at p99 | | The floor |
| All peers' uplinks, for live copies | Half of them with 80% of devices online, two thirds with all | 6.4 Gbit/s | Queues give 142 and 225 ms at best |
| The same, for the backlog of a 45 s partition | 22 s of that live traffic | The third that is left | About 45 s beside the writes, and 15 s once they stop |
| A community peer's CPU | 0.2 cores, and 0.8 on a host in a heal | 2, but one lock | Not the limit |
| Its disk | An fsync of 1.5 ms at the median, 13 at p99 | | Not the limit |

So on this workload no use of the community peers' uplinks alone can heal in 20 s. The devices have 18 Gbit/s more, which only readers who serve each other could use.
The whole network has more room: live copies take 30% of its uplinks.

## The options

`go -C experiments run ./tree` is a queueing model with no TCP, CPU or faults. The figures are p50 / p99 delivered, in ms.

| Design | 64 peers, 3 spaces | Whole network |
|---|---|---|
| 13 hosts, with relays, whole writes | 217 / 379 | |
| 5 hosts, with relays, whole writes | 197 / 346 | 113 / 228 |
| **and passed on blob by blob** | 163 / 319 | 96 / 194 |
| and in pieces of 8 KB | 145 / 300 | 89 / 177 |

More hosts are slower, so a space keeps five. A blob can be checked by itself against the signed item. A piece of 8 KB cannot, without a new tree of hashes in the stored format, so it was not built.

## What each change gained

From `BenchmarkLargestSpace` in the simulation, one run each.

| Change | Figure | From | To |
|---|---|---|---|
| Relays keep recent items, and send the backlogs that a host names | Healing, p90 delivered | 21.9 s | 8.9 s |
| | All readers current | 24.8 s | 14.8 s |
| Pieces | Steady, median | 177 ms | 151 ms |

[Steering](steering.md), [the table of wants](wants.md) and [the pace](pace.md) have their own entries.

A relay answers no reader's request. The reader asks its host, which names the items to the relay. So nothing new decides who may have what, a relay need not be current, and it cannot be probed for what it has.
The price is a hop for each request, and that the host still sends each missed item once to each of its relays.

Readers who serve each other were not built. [An earlier model](carriers.md) found little in them for live writes, and they would see each other's addresses. The roofline above says that they are the only way to the target for healing here.

## Measured

