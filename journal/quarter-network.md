# A quarter of the network, on real machines

## The questions

One machine imitates links above TCP, with no slow start and no lost packets, and cannot hold the largest space beside 2,249 others. So it cannot say:

1. Where the slowest steady writes spend their time on the kernel's TCP, with each host's uplink capped from outside.
2. Whether changes that shorten a heal on one machine do so for a whole network, and what they cost its other phases.
3. Whether every check passes at 1.5 times the peak rate, and what happens at twice.

`quarter-network.json` is the smallest workload that keeps the largest space and each host's load. It needs a machine for each of its 88 community peers, since a cap applies to a machine.
