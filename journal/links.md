# Links in the load tool

Every figure had come from loopback, where a host's uplink has no limit. A run on 70 machines capped at 100 Mbit/s
was four times slower at p99 than the same run uncapped, so the tool needed links that can be had on one machine.

## Where the queue lives

| Option | For | Against |
|---|---|---|
| A network namespace and a `tc` queue for each peer | The kernel's own TCP | Needs root and Linux, and 150 devices share a process |
| A relay process in the middle | Sees both ends | One more hop for all traffic, and it cannot span machines |
| **Each peer's own end of its connections** | Works in any process, on any machine | No slow start and no congestion window |

Only the last was built. A queue holds no data, only the time at which it will be empty. Three things had to be
added so that loopback's buffers would not stand in for TCP:

- The receiving end reads its socket at once, and not when the peer does. Otherwise a download would never fill
  the downlink's queue, and nothing would wait behind it.
- A sender stays within 100 ms of the receiver's downlink, and stops when its data is overdue. Otherwise it would
  spend its uplink on megabytes that sit in a socket. The dialler says who it is in 13 bytes ahead of TLS.
- What waits for the queue is bounded by the socket's own `TCP_NOTSENT_LOWAT`, so a change to that in the product shows.

## The first figures

Commit 6bdd7a6 with `real-links-small.json --rtt 40ms` at its full size. It is one run, on a 32-core machine that other
work was using (load average 20 to 50). The tool's lag was 2.2 ms and an fsync 5.3 ms at p99. Every check passed.

| Phase | Saved, p50 and p99 | Delivered, p50 and p99 | p99 targets |
|---|---|---|---|
| Steady | 112, 207 | 121, 710 | 150, 250: missed |
| A host killed | 105, 203 | 112, 314 | 1,000, 2,000: met |
| Reconnect wave | 150, 482 | 171, 1,111 | 300, 1,000: missed |
| Partition | 112, 543 | 121, 2,830 | none |
| Healing | 201, 2,079 | 463, 9,341 | 300, 1,000: missed |

Before the first event the median host used 17% of its uplink, and the busiest 34%. Over the whole run the median
host had a second at 100%.

## Where the time went

From the checker's histories of that run, for writes up to 64 KiB, following the copy that reached the last reader.
Each row is the mean of a band of writes, in milliseconds. "Slowest" is from the 98th to the 99.6th percentile.

| Writes | All | To the first host | To the reader's host | Inside it | On to the reader | Readers |
|---|---|---|---|---|---|---|
| First 90 s, median | 114 | 56 | 1 | 1 | 56 | 9 |
| First 90 s, slowest | 318 | 67 | 59 | 5 | 188 | 47 |
| Wave, slowest | 976 | 53 | 237 | 100 | 586 | 44 |
| Healing, slowest | 9,656 | 60 | 3,163 | 2,999 | 3,433 | 58 |

- When steady, the tail is fan-out. Around a slow write its host sent 3.1 MB of live writes and 0.2 MB of anything else.
- A receipt took 52 ms at the median and 123 ms in the slowest saves, of which the distance explains 20. The host relays
  before its fsync ends, so the receipt joins the queue behind the copies of the write that it confirms.
- In the wave, hosts sent 605 MB of backlog beside 498 MB of live writes. Priority holds only within a connection.
- In the 10 s after healing, 906 of 2,003 MB had been sent to the same receiver before, some of it into the partition.
- "Steady" takes in the last 25 s, while the heal was still draining. The first 90 s alone had a p99 of 326 ms.
