# A pace below the capacity

## The problem

In the largest spaces on 100 machines, the last hop to the slowest reader took 209 ms for the median write, where the wire needs 27.
`experiments/lasthop` reproduces the kind of it in 20 s: the real scheduler and the kernel's TCP, 40 ms, ten readers at 10/50 Mbit/s, a hundred nearly idle
connections, and ten writes a second of four blobs each. It prints how much later than on perfect links a write reaches its last reader.

There were three causes. The estimate itself was not one: it was within 5%.

- Everything went at 1.08 times the estimate, so any backlog kept 15 to 40 ms in the router. Searches, at 1.6 times or 100 Mbit/s, overflowed it.
- BBR holds a connection that never pauses to four packets for 200 ms, every ten seconds. Among hundreds of readers one is always in that state.
- A reader's own window overshot fourfold, which put up to 110 ms on its downlink.

## The design

| | |
|---|---|
| Small writes | Go at the capacity, and are not held at all until the uplink has been found full |
| The rest | Goes at 0.94 of it, in turns so short that no small write waits for one. A brake slows it further while all paths meet a queue |
| A queue that braking does not move | Is taken for someone else's after 2 s |
| The capacity | Is the median of five probes, each 64 ms at 1.2 times. They come up to 8 s apart while they agree |
| A cold start | Backlogs to four paths or more start with 128 KiB and grow by 1.4 times what has been seen to leave. Until a burst has shown more, carriers are planned for 10 Mbit/s |

## Figures

Lateness in ms, p50 / p90 / p99, from 3 s on. Each is one run of 12 to 30 s on five cores of a busy machine, so a p99 is one of its three worst writes.
Builds differ in small ways from row to row.

| Mbit/s, and load | Before | After | The backlogs' share of what is left |
|---|---|---|---|
| 100, no backlog | 2 / 5 / 8; 3 / 11 / 26 | 2 / 4 / 7, twice | |
| 100, six backlogs | 21 / 38 / 278; 24 / 47 / 254 | 4 / 8 / 15; 7 / 15 / 26; 8 / 17 / 41; the last build 5 / 10 / 18 | 97% became 91, 84, 81 and 92 |
| The same, while its cores also compiled and ran tests | | 12 / 30 / 79 | 72% |
| The same, a cap that lets 15 ms through | 26 / 39 / 187; 51 / 72 / 100 | -1 / 4 / 10; 3 / 17 / 35 | 99% became 93 and 90 |
| 100, one backlog, which fills a reader's downlink | 10 / 23 / 32; 9 / 22 / 36 | 5 / 13 / 17; 6 / 14 / 38 | The downlink's, in both |
| 20, six backlogs, two writes a second to five readers | 20 / 69 / 619 | 4 / 9 / 17; 3 / 6 / 6 | 98% became 91 and 92 |
| 1,000, six backlogs, 9,000-byte packets | 52 / 120 / 252 | 3 / 6 / 8 | 97% became 84 |
| 100, six backlogs, cubic | 32 / 76 / 92 | 16 / 52 / 71 | 97% became 90 |
| 100, six backlogs, 1% loss | 81 / 137 / 322 | 60 / 95 / 214; 62 / 111 / 167 | 95% became 61 and 80 |
| No cap | 4 / 12 / 36 | 2 / 5 / 14 | |

With backlogs a peer sends about 75 pings a second where it sent 270, and without them 20 where it sent 104. The reported capacity was mostly within 15% of the link's.

The goal was 10 ms at p99. It is met without backlogs, and missed by 5 to 30 ms with them. A probe alone costs 13 ms, for a tenth of a second. With loss, a write needs one more round trip, whatever the pace.

Not mended:

- In the first 3 s with a backlog the worst write is 50 to 330 ms late, and the router may overflow. Small writes are not yet paced then.
- Noisy echoes cost the backlogs up to a fifth of their share.
- A limit that drops packets and queues none gives no delay to see. Only BBR answers it, and writes are 100 to 800 ms late, about as before.
- With heavy loss, the rate that is presumed before the uplink has been found full was at times ten times too high. A mark vouches for other paths' bytes too.
- The package is a tenth longer than it was. It has two states where it had four, but the gauge has as many cases.

## TCP's tricks, one by one

All with the new pace, at 100 Mbit/s.

| | No backlog | Six backlogs | A connection's first write |
|---|---|---|---|
| Plain BBR | 2 / 25 / 113 | 5 / 20 / 258 | 37 |
| With pings sent a byte at a time | 2 / 12 / 194 | 5 / 19 / 202 | 1 |
| Restarted after pauses | 2 / 4 / 7 | 4 / 9 / 17 | 36 |
| Both, as before | 3 / 8 / 23 | 4 / 12 / 167 | |
| Restarted four times a second, even when busy | 2 / 6 / 29 | 4 / 8 / 15 | |

The 167 has the length of BBR's stall, which a pause happened to prevent in the row above it. So a busy connection is now restarted every 8 s. Doing so more often gained nothing.

| A neighbour on cubic, in Mbit/s | Plain BBR | Pings by the byte | Restarts | Restarts, but not after heavy loss |
|---|---|---|---|---|
| 20 Mbit/s with a queue of 20 ms, and a write a second | 12.4; 11.6; 12.5; 12.0 | 11.4; 11.8; 12.3; 12.1 | 10.6 | 11.4; 10.4; 12.4; 12.4 |
| 100 Mbit/s with no queue, and six backlogs | 6.2 | | 5.9 | 6.5 |
| Packets dropped there in 20 s | 10,587 | | 24,623 | 13,683 |

**Restarts stay, except for 8 s after a path has lost over one packet in twenty.** That is when BBR may have found a provider's limit, and wiping it doubled the losses.
The neighbour's mean is 4% lower than with plain BBR, which is within the spread of these runs.

**Pings by the byte are gone.** They cost this neighbour little, but [an earlier test](estimate.md#opening-tcps-window-with-pings-kept) doubled its losses, and they claim a window that no path has shown.
The price is a round trip on each connection's first write of over 14 KB. Padding would buy it back honestly for 70 KB a connection, and was not built.

## Paths that drop large packets

Linux probes for such a path only if a system-wide setting says so, and a connection's packet size cannot be lowered once it is open. Small packets for everyone would mean a fifth more of them, and far more on loopback.
So the dialler reads the counters of a connection that it gives up, and then dials with 1,220-byte segments for an hour. A document behind such a path arrived after 7 s.
A Mac or Windows device whose *incoming* packets are dropped is not helped.

## Wrong guesses

- That the TLS handshake has full-sized packets, and would show such a path at once. It has none.
- That readings from a write's first seconds could be trusted. A cold TCP window makes every echo a round trip late, which gave a third of the capacity.
- That a brake may get used to any queue that lasts. It got used to its own, twice: once by fading, and once while the queue was still draining.
- That a host could presume nothing before its first burst. No carrier then stood by, and in the simulation a large space's first edits took seconds in place of 150 ms.
- That going back to no pace is a cheap way to search. The unpaced writes overflowed the router, and TCP mixed them so that they measured nothing.
- That small writes could run 64 ms ahead whenever the capacity is in doubt. The mixed readings kept it in doubt.
- That a late reading may be heard because it is long. It is long because it is late, and a noisy crowd then halved the capacity.

Stamping echoes with the receiver's clock would take the queues on the way back out of every reading. It was not built, since a clock's drift could tell that an anonymous connection and a known one are from one device.
