# Second copies on slow links

Schedule 2334, with previews from slow hosts, missed its minute by under a second. Its two hosts have 2 Mbit/s each. After the heal they sent 28.4 MB, and 7.8 MB of that never became a first copy.

## How it was measured

`experiments/secondcopies/measure.patch` counts the bytes of blobs that cross a capped link after the last heal. The first complete copy that a peer gets is needed, and the rest is waste.
Most schedules have little to send, so we took 2334 and the 39 that needed the most, out of 437.

Any change draws a schedule anew. The first rule below seemed to take 2334 from 59 s to under 25, but had only given it less to send.
So each rule was also switched on at the heal, from the same state. There that rule alone left 2334 failing.

## Each rule, from the same state

These are the 40 schedules with slow hosts. The limit is 59 s, which is also what a failure shows. `variants.patch` has them all, against a0757265.

| Rule | Waste, MB | Mean, s | 2334 | 202 |
|---|---|---|---|---|
| None | 110.9 | 18.4 | fails | 59 |
| 1. A host that is behind is told of each large item that came another way | 90.8 | 17.0 | fails | 54 |
| 2. A slow host that had to ask for a large item leaves it to a comparison with the other hosts | 91.1 | 17.6 | fails | 59 |
| 3. `Skip` stops queued pieces too | 107.7 | 18.3 | 59 | 59 |
| 4. A source that was given up on hears when the blobs have come | 108.6 | 18.0 | fails | 59 |
| 5. Pieces end properly if the host got the rest another way | 110.1 | 18.4 | fails | 59 |
| 6. An item is skipped though its document lacks other blobs, or its host is starting | 110.4 | 18.1 | fails | 58 |
| All six, and a reader that is behind gets no early pieces | 67.8 | 16.2 | 55 | 51 |
| **Those, and rule 1 for the sender too if the item was parked** | **64.3** | **16.2** | **55** | **54** |

About 309 MB are needed, so the hosts send 1.21 times that, from 1.36. In that state 2334 needs 22 MB, which takes its two uplinks 44 s at the least.
As kept, rule 2 acts only on an uplink under 40 Mbit/s.

## What was not kept

| Tried, on top of most of the above | Result |
|---|---|
| Also telling a host with which a comparison is under way | 76.0 MB, from 73.7 |
| Also telling any narrow host | No change |
| Remembering a `Skip` for an item that the host lacks | 66.3 MB, from 67.8. It would outlive the queue that it is about |
| A late feed only lists large versions | 70.8 MB, from 71.5, and no sooner |
| Parking for longer while the sender is busy | 71.9 MB, from 71.5. We had taken the 10 s limit for the main cause |
| A host that is being filled goes before devices | 66.2 MB, from 71.5, and schedule 162 takes 26 s, from 34. But it would go before large live writes too |
| The pacer waits for a fellow host's next request | No change in the schedule that suggested it |

## Whole runs

These have the rules on from the start, after other changes to the pacer and the relays. The rules were chosen on these same seeds.

| Schedules | Sent / needed | Mean, s | The five slowest, s |
|---|---|---|---|
| Slow hosts, before | 1.31 | 17.5 | 59, 49, 45, 34, 27 |
| Slow hosts, after | 1.21 | 16.2 | 51, 50, 44, 38, 34 |
| Slow devices, before | 1.10 | 17.5 | 54, 41, 40, 28, 26 |
| Slow devices, after | 1.08 | 18.3 | 54, 53, 42, 33, 27 |

Slow devices gain nothing. The slowest of those is 866, whose owner needs 50 s of its link.
On one seed, `TestDelivery/burst` is unchanged, and `heal` has its backlog in 9.9 s, from 10.0.

Later changes drew the schedules anew twice. None of 890 even seeds failed in the first draw, and 2334 took 54 s and then 56. It needs 22 MB, so its margin stays thin.

## What is left

Two sources can still send one item at the same time, since only a whole item is reported. A dismissed host that is handing over is told nothing, since the gate lets no item's ID go to it.
A host says that it is behind only after about 3 s.
