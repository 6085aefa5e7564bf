# After a partition, a device's comparison with its host can stall

**Found by** `TestSmoke`, under the race detector on four cores. **Still open.**

**How it shows.** After the heal, one or two devices say that too few hosts are in reach, and lack saved writes for over 60 s. The writes are on seven or more disks, so they are late and not lost.

**As far as it was traced.** With a build that printed each node's state, such a device had a sound link to its primary host, and all that host's records. Its comparison there stayed under way, with nothing arriving, and it did not turn to its standby.
One device was stuck so in two spaces on one link, and the host said that it was lagging. It is not known whether the last release does the same.
