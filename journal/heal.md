# Live writes while the hosts catch up

In [the `heal` benchmark](delivery-benchmarks.md), the slowest write of the first 10 s after a partition took up to 2.7 s. The aim was 1 s. We read the frames of that write on each seed.
It nearly always built on the other side's work, which its author's host had got and its reader's host had not.

## Each change

These are p99 delivered in ms, with `-pool`. With under 100 writes in the phase, that is the slowest. Each row adds to those above it.

| Change | Seed 42 | 43 | 44 |
|---|---|---|---|
| Before | 2,748 | 2,112 | |
| A reader that gets a carrier is still sent what its cursor had not reached. A carrier starts with what is new | 2,653 | 2,112 | 1,174 |
| A host that reaches one fellow again dials the rest at once, though older dials still hang. With it, a reader asks for all missed ancestors together | 418 | 1,457 | 404 |
| What a host has fetched as a parent is passed on as a repair. Its hints had made the next host push old versions to all its readers as new | | 374 | |
| Hosts that are out of step get none of each other's readers | | 286 | |

With other changes of that hour, seeds 41 to 43 then gave 517, 498 and 358, and the fresh seeds 61 to 63 gave 341, 252 and 324.
The last row has a price. In the tests of a heal with three relays, 9 seeds of 9 pass where 5 did, but the backlog takes 9 to 13 s and not 6 to 9.

## What is left

With `-latest`, seeds 45 to 47 gave 2,793, 692 and 4,395. In the worst, a reader had given up its carrier. Its host's uplink was full, and the chunks that a write kept waited 5 s behind newer writes.
We gave what was asked for two bytes for each live one, once it had waited 100 ms (`experiments/heal/share-turns-with-asked.patch`). That gave 2,619, 1,137 and 6,018: the reader's share was too small for either.
Later, seeds 64 and 65 gave 1,342 and 2,795 with `-latest`. The first 5 s of the partition itself gave 3,945, 3,095 and 1,326 on seeds 61 to 63.

## What the feed has not made needless

Each was switched off by itself. The benchmark's figures are of seed 61 alone.

| Without | p99 as the partition begins | As it heals | Until all have the backlog, s | And |
|---|---|---|---|---|
| Nothing switched off | 3,945 | 341 | 10.0 | |
| `Forward` | 5,483 | 477 | 33.3 | |
| Hints, other than marks | 5,775 | 263 | 11.6 | `TestLosingThePrimaryCostsUnderASecond` fails |
| Expediting | 4,068 | 518 | 8.9 | `TestAnEditOnSixtyMissedVersionsGoesAheadOfAHeal` fails |
| Promises | 3,983 | 314 | 10.7 | On slow links a host is sent 385 copies of 200 writes |
| Lagging | | | | Three tests fail, two of them about when a peer may say that it is current |

So all five stay. The case for expediting is the weakest. A reader's own queue was not switched off: it holds keys, backlogs and what was asked for, none of which is in the feed.
