# L3: a burst on one space collapses

**Found by** load runs. **Still open:** one of its causes is fixed.

**How it showed.** `hot-space.json --rtt 40ms`, cut down for eight cores to 260 devices, 170 people, 20 spaces, 80 blobs a second and 45 s, delivers 20,000 a second and passes.
At `--rate-factor 2` deliveries fall to between 3,000 and 6,000. The fall begins before the host is killed.

**Causes,** from counters in a build overlay and from profiles. Each is from a single run.

1. Hosts took their readers' late echoes for a queue on their own uplink. Their estimates fell step by step from 25 MB/s or more to 2 or 3, and nine links in ten then waited for a turn.
2. Devices left slow hosts and dialled others, as in [L1](L1-overload-feeds-itself.md).
3. A reader that changes its host or carrier is pushed new versions whose parents are in the old one's queue. It asks for those, but what is asked for waits behind the live lane, which never empties. A third of all arrivals were parked, and many dropped after 10 s.
4. Devices ask the standby for what is only queued on the primary: up to 6,000 items a second.
5. The later that writes arrive, the more concurrent versions a document has, and each write opens them all. Opening versions took 31% of the devices' CPU.

**Fix,** of the first. One queue for all keeps the marks in order, and readers' own queues do not. While the echoes are out of order by 20 ms or more, no reading lowers a capacity that has been found.

**Test.** `TestReadersThatGrowBusyDoNotRatchetTheCapacityDown`, in which the estimate halves within 4 s without the fix.

**Cost.** If an uplink really slows while most of its readers are that busy, its router's queue grows until their windows shrink.

**Tried, and not kept.** Neither stopped the collapse.

- For 3 and 4: keeping parked items while their host says that it lags, doubling the wait before asking again, and leaving a source to finish a long run of hinted items. With the fixes of 1 and 2, deliveries were about 7,000 a second.
- Holding writers back whenever most readers' live writes are 2 s old, and letting them go gradually. The queues grew all the same: 170 writers that each send one version in 2 s were more than five cores could deliver. The held rate would have to depend on the number of writers.
