# Benchmarks of delivery in the simulation

A load run that shows delivery's faults needs most of a large machine for minutes, and two runs of it differ. So ideas were tried one at a time, on single runs.
The simulation's one benchmark drew random keys, and so did not replay. It checked no outcome, timed no save, and had no burst, removal or flood of records.

    go test ./sim -run TestDelivery/heal -v -scale 1 -seed 2

Each of six scenarios is one space on capped links, with a round trip of 40 ms. An eighth of the people make half of the writes, documents are picked by Zipf's law, and sizes are log-normal.
A fifth of the readers share a closed group, and a stranger asks for the space. A seed draws the same times and sizes of writes whatever the protocol does.

| Scenario | Hosts, relays, readers | Mbit/s of a community peer | Writes | What happens |
|---|---|---|---|---|
| `cold` | 5, 15, 200 | 25, with devices four times slower too | 2.7 a second, of 44 KB | The load starts before any uplink has been measured |
| `burst` | 3, 3, 60 | 100 | 20, of 2 KB | Ten times the rate for 10 s |
| `wave` | 3, 5, 100 | 100 | 10, of 44 KB | A fifth of the readers return after 30 s |
| `heal` | 3, 5, 80 | 100 | 10, of 44 KB | Half of all peers are cut off for 25 s |
| `wide` | 5, 7, 300 | 100 | 10, of 4 KB, on the latest version | Six removals and nine grants in 15 s, and then a wave |
| `grants` | 3, 9, 24 | 40 | 2, of 4 KB | The hosts get 30,000 grants at once. Later one removal cuts them all |

## The figures before delivery is rebuilt

Commit a89f7aa5, seeds 1, 2 and 3. Times are in ms, to the last reader, for writes up to 64 KiB. Every check passed.
Most phases have under 100 writes, so their p99 is the slowest write. Compare designs on several seeds.

| Scenario and phase | Saved, p99 | Delivered, p50 | Delivered, p99 | Busiest uplink | Also |
|---|---|---|---|---|---|
| `cold`, first 10 s | 270, 429, 322 | 366, 503, 497 | 892, 899, 1,630 | 41 to 51% | |
| The next 15 s | 308, 296, 311 | 481, 374, 405 | 21,919, 1,281, 749 | 45 to 62% | |
| The last 25 s | 293, 312, 373 | 456, 402, 412 | 11,601, 15,771, 5,307 | 47 to 50% | |
| `burst`, before | 63, 57, 56 | 71, 70, 70 | 98, 88, 85 | 6 to 7% | |
| During | 371, 255, 166 | 5,555, 3,848, 4,738 | 10,271, 9,107, 9,808 | 86 to 94% | |
| The 10 s after | 60, 63, 61 | 73, 76, 76 | 3,433, 1,978, 2,465 | 29 to 46% | |
| `wave`, before | 125, 118, 113 | 151, 139, 146 | 347, 300, 307 | 41 to 46% | |
| Its first 10 s | 173, 137, 129 | 209, 149, 147 | 523, 343, 389 | 84 to 94% | All have the backlog after 9.4, 8.9, 13.9 s |
| `heal`, before | 123, 120, 109 | 152, 132, 124 | 255, 1,691, 1,888 | 40 to 48% | |
| The partition's first 5 s | 360, 305, 370 | 1,025, 147, 154 | 4,870, 1,735, 2,108 | 42 to 73% | |
| The heal's first 10 s | 152, 109, 114 | 854, 1,171, 192 | 14,340, 22,481, 19,935 | 85 to 92% | All have the backlog after 21.7, 22.8, 24.5 s |
| `wide`, before | 103, 75, 142 | 105, 93, 98 | 190, 137, 203 | 13 to 17% | |
| With removals | 93, 89, 123 | 96, 99, 92 | 233, 202, 209 | 25 to 27% | A removal is everywhere in 80 ms |
| In the wave | 100, 100, 96 | 96, 97, 100 | 167, 280, 164 | 40 to 47% | |
| `grants`, before | 72, 62, 60 | 73, 73, 73 | 109, 85, 96 | 1 to 2% | |
| The 10 s after they arrive | 10,991, 20,752, 222 | 59,612, 63,591, 59,467 | 85,349, 95,861, 64,442 | 93 to 96% | All have them after 65, 59, 64 s |
| The 10 s after the cut | 340, 827, 59 | 1,150, 2,878, 65 | 1,527, 3,794, 84 | 4 to 100% | The cut is everywhere in 60 ms |

- In `cold`, writes take 5 to 22 s while the busiest uplink is about half idle. Most of that time passes before anyone sends the write to its last reader.
- In `grants`, about 1 GB of records is sent. One copy for each of the 34 peers that lack them is 340 MB. On two seeds records were still flowing when the cut was made, long after every reader had them.
- `wide` meets its targets here. What goes wrong in a wide space on a real machine is CPU time, which the simulation does not have. Watch its count of frames.

## What it took to fit in a minute

A run takes 22 to 51 s of one core of a busy machine, and 2 to 4.3 GB with `GOMEMLIMIT=4GiB`. At first `grants` took 145 s, `cold` 79 and `wide` 68.

| Change | Gain |
|---|---|
| The disk in memory keeps one copy of a file that is only appended to, and the heap may only double | `wave` went from 45 s and 6.3 GB to 30 s and 4.2 GB, with the same figures |
| `cold` has 200 readers and not 300, and `wide` 300 and not 400 | With the above, 30 and 44 s. Their figures kept their shape |
| `grants` has 24 readers at 40 Mbit/s, and not 60 at 100 | With the first, 42 s. Each peer's graph is kept twice, once for the checks, so half the time had gone to collecting garbage. The larger one took 55 s to spread the grants, against 65 |

To see the checks fail, we gave one more reader the group without telling the trial, and slowed one reader's link to 100 bytes a second.

## What it leaves out

There is no TCP, so no slow start and no windows, and no CPU time. There is one space, so no space takes another's share of an uplink.
A design that opens many thin connections, or that spends CPU to save bytes, looks better here than it is.
