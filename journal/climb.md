# The rebuilt delivery on separate machines

## The question

On one 32-core machine, the largest spaces run only at a quarter of their rate, on links that the load tool emulates, and the peers compete for the same cores.
That leaves open whether the rebuilt delivery carries `largest-spaces.json` at its full rate, over the kernel's TCP and real 100 Mbit/s caps, with every check passing.
The smallest cluster that can say has a machine for each of the 64 community peers, since the caps apply to a machine, and 36 for the 1,800 devices.

`quarter-network.json` comes next, but only if this passes every check and is within twice its targets: a p99 of 400 ms when steady, and 1,500 ms in the worst event.
