# One feed, and no work for lateness

A late write used to make work. A host stripped the blobs from whatever had waited 300 ms, and readers asked for them back. A reader guessed by a timer that a hinted write was lost, and asked another host. Past 64 of those it gave up live writes, and compared again and again.
In [the benchmarks](delivery-benchmarks.md), the slowest writes spent most of their time waiting to be sent late, often with the busiest uplink half idle.

## What a mark says

| Option | For | Against |
|---|---|---|
| A position and a running hash | 85 bytes, however many writes | A relay must mirror one host's numbering. Erased versions and a reader's own need placeholders. A gap costs a comparison, since the reader does not know what it lacks |
| The host's digest | Nothing new | It matches only if the reader got the same items in the same order, and wrote none |
| **The IDs** | Any carrier can serve any reader, whoever feeds it. A gap costs one round trip | 32 bytes for each write and reader, which is 1% of a write of 3 KB |

All three take the same number of frames. Only the last was built. So marks are the old hints on the wire, and what changed is the reader: it asks only for what a later version has passed, or when its source has stalled.
The host no longer waits for the carrier before it names a version, so the reader itself knows how far behind it is.

## What went, and what stayed

Timed shedding, rounds and the queue for each reader are gone. A reader's queue now holds one turn's worth.

`Forward` stayed. The plan was for a reader to ask its relay for blobs itself. But a relay keeps erased ciphertext for ten minutes and hears of no erasure, so a member could have fetched an erased text by its ID. The host has to name what a relay sends.

## Figures

p99 delivered in ms, on seeds 1, 2 and 3, with steering by the second still in place. "Before" is from [the first benchmarks](delivery-benchmarks.md).

| Phase | Before | With the feed | Also going first for 1 s, not 300 ms |
|---|---|---|---|
| `cold`, the next 15 s | 21,919, 1,281, 749 | 1,114, 1,224, 747 | 1,016, 1,135, 746 |
| `cold`, the last 25 s | 11,601, 15,771, 5,307 | 1,670, 1,099, 1,443 | 1,447, 876, 1,034 |
| `heal`, the partition's first 5 s | 4,870, 1,735, 2,108 | 4,065, 1,618, 2,399 | 4,055, 1,618, 2,399 |
| `heal`, its first 10 s | 14,340, 22,481, 19,935 | 7,553, 8,314, 1,174 | 7,027, 4,387, 952 |
| `heal`, until all have the backlog | 21,700, 22,800, 24,500 | 14,340, 19,640, 14,260 | 13,560, 18,600, 16,080 |
| `wave`, its first 10 s | 523, 343, 389 | 290, 300, 266 | |
| `wave`, until all have the backlog | 9,400, 8,900, 13,900 | 11,140, 9,980, 23,980 | |
| `burst`, during | 10,271, 9,107, 9,808 | 15,236, 10,647, 12,004 | |

`wave` and `burst` were run before the last step below. The third column was not kept, since an overloaded space would hold up the others for that long.

**A burst got worse by itself,** and its median doubled. Steering leaves one uplink with more than it can carry. The readers' requests to other hosts were wasteful, but they spread that load. The feed needs paths that share readers out evenly.
A wave's backlog is slower too, since live writes no longer give way to it.

## Each step

| Step | What it showed |
|---|---|
| Cursors, no shedding or rounds, and the reader's new rule | `cold` lost its tail at once: 1,435 and 1,346 in the last phase. `heal` stayed at 17 s |
| A listing for a large write that is passed | My first version listed its own listings, 800 times each. That mended, seed 2 of `heal` took 20.8 s |
| A carrier drops the cursor of a follower that is out of reach | 7.5 s on that seed. Relays had poured out 25 s of old writes as the partition ended |
| What a host fetched by ID goes into the feed as listings, and small messages pass the feed | 5.3, 2.4 and 1.2 s. Each such item had gone whole to every reader, and a comparison had waited 5 s behind them |
| Live blobs are asked of the primary, and a few missed writes go whole | No gain that the noise would show. It keeps a reader from asking a host that has just been cut off |
| A listing cancels no copy | One `cold` run in three had a write at 11 s: the reader told its carrier to skip the blobs that it was waiting for |

## What is left

- A reader whose primary and standby are both cut off takes 3 s to notice.
- A relay that is full of live writes gives its readers' backlogs nothing. We saw that last 12 s.
- Large writes and reads from the disk still cost an entry or a read for each reader.

## The feed and the brake, in full

A write with several blobs travels as **pieces**, with its signed item in the first. Hosts and relays pass each piece on as soon as they have checked it, through the gate. A host sends the last only once it has stored the whole write.

- Small writes go whole and in order, however late they are. Keys go ahead of them.
- A write over 80 KiB lets small ones pass. A carrier first sends its **listing**, which is the item without its blobs.
- What a host has fetched after a partition enters the feed as listings, up to 1,024 in 5 s, so new writes that build on it need not wait. Readers pull the blobs.

| A reader that is behind by | Then |
|---|---|
| 1 s | Gets the items that it has asked for ahead of the feed. Its backlog and missing blobs still come after |
| 3 s | Says that it **trails**. Its host skips comparisons with it until it has caught up |
| 16,384 entries, or 32 MiB at a relay | Loses its cursor, and pulls the rest |

One brake holds writers back. A host applies it if a space's new writes would take over 1.25 s to leave. It also does if most of its readers trail, or wait at two or more carriers with such queues, and those readers belong to eight people or more.
The host holds the heaviest writers first, and the others as they use up their share. A device that is held sends one small version every 2 s, and keeps the rest on its own disk. Once it is let go, it sends those at a rising rate.
