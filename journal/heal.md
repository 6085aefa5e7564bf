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

With other changes of that hour, seeds 41 to 43 then gave 517, 498 and 358.
The last row has a price. In the tests of a heal with three relays, 9 seeds of 9 pass where 5 did, but the backlog takes 9 to 13 s and not 6 to 9.

## What is left

With `-latest`, seeds 45 to 47 gave 2,793, 692 and 4,395. In the worst, a reader had given up its carrier. Its host's uplink was full, and the chunks that a write kept waited 5 s behind newer writes.
We gave what was asked for two bytes for each live one, once it had waited 100 ms (`experiments/heal/share-turns-with-asked.patch`). That gave 2,619, 1,137 and 6,018: the reader's share was too small for either.
