# After a partition, a device's comparison with its host can stall

**Found by** `TestSmoke`, under the race detector on four cores. **Still open.**

**How it shows.** After the heal, one or two devices say that too few hosts are in reach, and lack saved writes for over 60 s. The writes are on seven or more disks, so they are late and not lost.

**How often.** In 2 of 9 runs. A build that printed each node's state passed 9 of 10, and the tenth was stopped while it was overdue. At e87ebc35 it passed 20 of 20, so a later change is the likely cause, such as 62591cce or b0ca58af.

**As far as it was traced.** Devices that had said so for 24 s had a sound link to their primary host, and all its records, with a comparison under way there. One was so in two spaces on one link, and its host said that it was lagging.
That build also printed nodes that the workload had stopped, so this is a lead only. On starved cores a host was seen to hold a half-sent item of a backlog for 15 s, which points at the pacing of its uplink. No fix was tried.
