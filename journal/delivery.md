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

More hosts are slower in the model, so a space keeps five. [The whole network](#the-whole-network) puts that in doubt. A blob can be checked by itself against the signed item. A piece of 8 KB cannot, without a new tree of hashes in the stored format, so it was not built.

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

largest-spaces.json on 100 two-core machines, one run each, with the same measure. The figures are p50 / p99 in ms, for writes up to 64 KiB.
The second column is from before the three changes below. The third has those, and [the next entry's](feedback.md).

| | 0.3.0, seed 9102 | `51b2c12`, seed 9110 | `955de9b`, seed 9206 |
|---|---|---|---|
| Saved, before the first event | 102 / 337 | 106 / 496 | 110 / 496 |
| Delivered, before the first event | 565 / 10,115 | 372 / 7,966 | 423 / 5,458 |
| All steady time | 866 / never | 543 / never | 696 / never |
| A host is killed | 527 / 2,207 | 415 / 858 | 375 / 1,067 |
| Reconnect wave | 2,079 / 21,546 | 1,621 / 14,762 | 5,040 / never |
| Healing | 39,930 / 80,130 | 22,645 / 78,551 | 26,290 / 80,931 |
| Fully current after the heal | 48 s / 83 s | 64 s / 103 s | 62 s / 85 s |
| Checks that failed | `no-centre` | `no-centre`, `exact-holdings`, `same-answers`, `honest-answers` | `no-centre` |

So the last changes, which gained much on one machine, mended the checks here and did little for the times. The reconnect wave was worse, and one run cannot say whether the seed or the code made it so.
In the third run the median write spent 270 of its 697 ms between a relay's socket and its last reader, where the wire needs 27. Each machine for devices took 50 devices' traffic through a tunnel, which may be the cause.
After the heal, a host had the median write of the other side within 5 to 16 s, and the last after 60. In the largest space, new writes then took 15 s to reach the median relay.
So a host's uplink is what holds a heal up: it feeds about ten relays, each with the live writes and the backlog. Relays that feed each other would cut that to two or three copies, and were not built.

The other checks of the second run found nothing, but gave no verdict: three hosts had sent a later piece of a version without its first, which the recorder could not read. Such a piece is no longer sent.
`honest-answers` failed because a preview went stale on a reader with a carrier, which is fixed. The p99 before any event is the first 8 s, in which no carriers stood by, because that build presumed no capacity.

The second run's heal was no better than the first's, and ended later. Counting each host's bytes by receiver, in a shorter workload, showed why:

| Finding | Change | Effect |
|---|---|---|
| "Recent" meant a scope's last 4,096 items. 30,000 grants brought as many keys, so nothing was recent, and hosts sent 55 Mbit/s straight to readers beside idle relays | Only versions and parts count | Those hosts then sent their relays 10 to 30 Mbit/s, and their own readers under 10 while the load lasted |
| Readers whose relay was slow asked the other hosts, which sent each a copy | A crowded host lists to other hosts' readers, and a reader waits longer for its relay | Less, but still 10 to 30 Mbit/s of each host late in a heal |
| Hosts took their 100 Mbit/s for 20 to 50. Their one lock was held for up to 260 ms, and late echoes look like a queue | A much lower capacity needs a long queue | Two or three hosts in fifteen still fall to 30 |

What is left: list a backlog once for each relay, since bare listings take 5 to 20 Mbit/s of each host; let readers serve each other.

## The whole network

real-links.json on 650 machines, one run each. 0.3.0 was measured with its own tool, which asked only for the chunks that a version adds. p50 / p99 in ms.

| | 0.3.0, seed 3302 | `3a3efed`, seed 9120 |
|---|---|---|
| Saved, before the first event | 86 / 173 | 105 / 238 |
| Delivered, before the first event | 132 / 662 | 164 / 26,553 |
| All steady time, p99 | 22,199 | never |
| A host is killed, p99 | 624 | 491 |
| Healing, p99 saved | 14,328 | 7,356 |
| Fully current after the heal | 153 s | 156 s |
| `exact-holdings` | 1,878 violations | 3,024 |

That is worse. The three largest spaces had a median of 33 s, and most of the slowest writes' time was spent waiting to be sent late, for parents, or for kept chunks.
The first cause was [found later](feedback.md). At the time there were only suspects. Their five hosts each also host over a hundred other spaces, where 0.3.0 gave them up to 32 hosts. But no host used over 76% of its link, so the lock and the low estimates of capacity above are suspects too.

`no-metadata` failed 28,040 times: peers named a space to strangers. A device that reached none of its hosts asked the twelve best-ranked peers for the space, in case all had been replaced, and a partition sets that off.
That search is removed. It was found by reading, and the run was not repeated.
`nothing-lost`, `same-answers` and `no-centre` failed too. The other checks gave no verdict, again for a piece without its first. The product did send such pieces, when one shared a turn with another item. That is fixed, and the recorder now fails one.

## Wrong guesses

- That five hosts are enough for any space. The model and the smaller runs gave those hosts no other spaces to serve.
- That the simulation's heal stood for the real one. It has no CPU time and no cascade, and so showed none of the three findings.
- That the cascade's records starved the live writes. They were 27 MB of the worst host's 1,850.
