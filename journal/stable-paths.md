# Stable paths: a reader gets its source once

## The problem

[Steering](steering.md) asked every carrier for its load each second, and gave each two more readers at most. It measured traffic over 16 s.
So in a tenfold burst the host's uplink was full before the relays had readers, and p99 delivery was 8 to 12 s.
A reader whose primary and standby were both cut off took 4.5 s to get a write from the third host.

## The design

Package `tree` gives each peer one number: the time that its copies of a write take, with those of the writes that come in the next 100 ms.
A new reader goes where that is least. Others move only if more carriers save 4% of the wait, if another shape saves 20%, or to relieve an uplink that is over 60% full.

- The host books its copies with each carrier, which reports its load only when that has changed. A full or narrow relay refuses in that way.
- The gauge also has a span of 400 ms. A large audience keeps relays called even while the host serves it alone, so growing costs the readers one dial.
- While writes flow, the host pings each silent carrier. It pushes to the readers of one that stalls, and moves them 400 ms later, so that a lost packet need move nobody.
- A reader tests its sources once a lull has lasted five usual gaps between writes.
- Where devices spread over the hosts, all go back one by one after a heal. Before, only those with a carrier did.

## Measured

These are [the simulation's benchmarks](delivery-benchmarks.md) with `-pool`, on seeds 1, 2 and 3, while each reader still had its own queue and hints. Times are delivered, in ms. **Nothing was measured on real TCP, or with several spaces on whole peers.**

| | Steering | The tree |
|---|---|---|
| `burst`, p99 | 7,936, 8,832, 12,450 | 92, 101, 97 |
| `cold`, the last 25 s, p50 | 437, 324, 355 | 430, 389, 399 |
| The same, p99 | 1,852, 15,210, 969 | 1,766, 962, 822 |
| `wave`, p99 | 450, 306, 286 | 437, 299, 338 |
| Until all have its backlog, in s | 21.8, 7.0, 23.0 | 11.3, 8.2, 17.3 |
| `heal`, the partition's first 5 s, p99 | 2,284, 2,114, 3,391 | 1,798, 2,441, 1,926 |
| The heal's first 10 s, p99 | 2,827, 9,947, 1,484 | 630, 3,150, 266 |
| The same with only 5 relays, seed 1 | 6,834 | 19,103 |
| `wave -mixed`, steady p99, seed 1 | 2,408 | 300 |
| `cold -mixed`, the last 25 s, p99, seed 1 | 9,985 | 11,233 |

Tails of many seconds come and go with any small change. They are writes that some reader was sent late, so trust the medians more.

| One change by itself | Without | With |
|---|---|---|
| The host tests its carriers: the longest wait when a relay is cut off | 480 | 350 |
| A reader tests its sources in a lull: the longest wait when two hosts are cut off | 4,550 | 1,100 |
| A host whose share of the pool is under the root of its readers uses all of it: p50 in the three phases of `cold`, with 15 relays. This came after the table above | 499, 1,232, 619 | 332, 569, 499 |
| The same with a full pool, seed 2 | 492, 363, 389 | 462, 317, 312 |

The fast gauge and the called relays were not measured apart, and nor was the slower return.

## Depth and width

Relays that feed relays were built, and lost. The code is `experiments/steering/two-levels.patch`. Each cell is p50 / p99 on seed 2.

| Shape | `burst` | `cold`, the last 25 s | `heal`, the partition | The heal |
|---|---|---|---|---|
| One level, of about the root of the readers | 73 / 104 | 334 / 832 | 119 / 2,157 | 182 / 823 |
| One level, of up to twice as many | 73 / 105 | 312 / 699 | 119 / 2,221 | 220 / 1,701 |
| As many, of which the host feeds three | 124 / 3,137 | 382 / 2,514 | 118 / 46,972 | 167 / 2,106 |

Two levels lost even where the hosts had 40% of the relays' uplink (`-hosts-uplink 0.4`), with an early form of the shared feed. The median in `burst` was 13.6 s against 4.8, and in `wave` 43 s against 17, in a run that then failed.
We did not trace why. One suspect is that a lower relay still fetched its backlog from the host. No host here had over 100 readers, and the case for depth is a host with several hundred.

## Wrong guesses

- That the host should keep readers for as long as it reaches them as soon as a carrier would. The p99 of `cold` was then 13 to 21 s, and with fewer kept about 1 s.
- That one threshold suits every move. Relays answer one by one, and none saves 20%, so trees stayed at half their best width.
- That a host can take its readers back as soon as it sees small writes. The first few say little, and all the readers moved twice.
- That all devices of a space with relays should return slowly. A few then stayed on a second host, which cost every write a hop.
- That more carriers are harmless in a flood. The other hosts got ahead of the relays, and their hints made readers fetch half as much again. A reader now waits until its primary could have said that it is behind.

## The rules for carriers

- **Choosing.** The host tells each carrier how many copies to expect. The carrier reports its load then, and whenever that changes much, until the host has had no use for carriers for 30 s. Busy hosts divide the relays between them, and take over the share of a host that is out of reach. A quiet space with many readers keeps carriers standing by.
- **Staying.** A reader moves only if its carrier fails or is full, or if the host needs more carriers or none. It hears both carriers until a version has come from each. After three moves for a better shape, a host pauses for 2 s before the next. That pause doubles each time, up to 32 s.
- **Checking.** Every 250 ms the primary sends the reader a **mark**, with the IDs of the new versions. The reader asks for one only if a later one has come, or the carrier has sent nothing for 400 ms. So a carrier that fails or lies costs only time.
- **Replacing.** While writes flow, the host tests its carriers several times a second, and readers report a silent one. The host then serves those readers itself, a crowd with listings only, until it has given them another. A carrier that is only busy is kept, and one that was out of reach is used again once it answers.
