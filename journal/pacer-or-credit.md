# Our own pacer, or credit over the kernel's

The pacer is a thousand lines that TCP might make needless. `experiments/lasthop --design` plays three designs on the kernel's TCP:

    testbed --machines 1x100/100,12x10/50 -- lasthop --up 100 --backlogs 6 --for 11s --design credit

Ten writes a second go to ten readers, beside six backlogs. The designs alternated, on four cores of a busy machine. Each cell has seeds 1, 2 and 3, and a p99 is about the worst write.

| Design | Writes' lateness in ms, p50 | p99 | Backlogs' share of the rest, % | Packets dropped | Pings a second |
|---|---|---|---|---|---|
| **The pacer** | 6, 5, 6 | 34, 24, 21 | 92, 91, 86 | 0, 0, 0 | 105, 99, 98 |
| Its windows, with no pace | 2,142, 1,581, 237 | 3,504, 3,140, 624 | 100, 103, 99 | 3,464, 6,496, 4,804 | 309, 313, 248 |
| A credit of 256 KiB for each reader | 241, 328, 225 | 506, 757, 462 | 98, 100, 100 | 3,809, 4,166, 3,934 | 91, 91, 92 |
| A credit of 96 KiB | 13, 16, 15 | 149, 42, 112 | 90, 93, 90 | 559, 87, 201 | 228, 234, 229 |

The pacer stays. Credit comes near it only when all the credits add up to about what the uplink carries in a round trip, and 96 KiB was chosen to do so.
Choosing that for any link and any number of readers needs the same estimate. Other rates, and links that lose packets, were not compared.
