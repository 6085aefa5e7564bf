# Runs on real links

The [last section](#commit-115e8d7-on-70-machines) is the newest, and those from "Commit 68b9eab" up to it are from one machine. Before them, every run is real-links.json at `--scale 0.1`, seed 5, on 70 two-core machines with the kernel's TCP, a 40 ms round trip, 1,500-byte packets
and hosts capped at 100 Mbit/s. Three sets of machines ran at once. Each row is one run, and gives p99 saved / delivered in ms.
The manual has the current figures.

| Version | Before any event | Steady | Wave | Healing | Checks |
|---|---|---|---|---|---|
| Released | 268 / 1,016 | 816 / 9,066 | 792 / 3,853 | 3,319 / 32,079 | Pass |
| The same | 252 / 1,046 | 824 / 9,434 | 858 / 3,853 | 3,739 / 30,220 | Pass |
| The same, on cubic | 257 / 919 | 929 / 11,860 | 875 / 3,004 | 3,523 / 41,551 | Pass |
| `cd234ce`: one scheduler for the uplink | 262 / 910 | 262 / 13,364 | 340 / 1,290 | 565 / 11,284 | Pass |
| The same, on cubic | 215 / 947 | 250 / 19,701 | 407 / 1,558 | 892 / 27,632 | Pass |
| `c5f23ad`: relays, and asking for BBR | 242 / 739 | 6,999 / 31,136 | 423 / 1,016 | 21,979 / 37,616 | Pass |
| The same, where the system's default is cubic | 231 / 808 | 12,219 / 35,085 | 399 / 1,264 | 25,265 / 37,616 | `no-centre` fails |
| `354f363` | 235 / 753 | 13,769 / 35,085 | 337 / 1,738 | 24,767 / 40,732 | `no-centre` fails |
| `1447ea4`: parents jump the backlog | 276 / 866 | 12,590 / 31,762 | 445 / 1,089 | 23,800 / 36,509 | Pass |
| About `75df33c`: dials are bounded again | 262 / 784 | 281 / 21,546 | 486 / 1,558 | 2,830 / 24,767 | `no-centre` fails |
| The same, with no readers handed to carriers | 257 / 884 | 299 / 8,799 | 761 / 1,670 | 3,253 / 26,553 | Pass |
| The same with carriers, and a first window of 64 packets | 250 / 717 | 311 / 8,887 | 548 / 1,621 | 3,488 / 14,472 | Pass |
| `a46c962`: other people's queues no longer lower the pace | 302 / 858 | 350 / 6,528 | 703 / 1,637 | 6,029 / 30,522 | `no-side-door` fails |
| The same, with no readers handed to carriers | 314 / 858 | 323 / 4,844 | 611 / 1,264 | 2,038 / 32,400 | Pass |
| Released, beside those two | 270 / 996 | 2,487 / 22,421 | 1,016 / 3,666 | 21,122 / 38,755 | Pass |

Cubic moves the median and not the tail: released, it was 124 / 205 ms before any event, against BBR's 99 / 163.

## What the runs found

Some builds also logged every delivery over 300 ms, and each host's estimate of its uplink.

**"Steady" was measuring the heal.** The phase of a heal lasts 10 s, its backlog about a minute, and the rest counts as steady. The target stays
as it is, and the report now also gives the writes before the first event.

**A dial slept through the heal.** From `c5f23ad` on, every save that stalled between 196 and 214 s ended at 226 to 229 s. A common end means a timer: 60 s
after the partition's first failed dials. The 5 s bound on a dial had been lost when the code moved, and TCP's retries were by then 32 s apart. Hosts sent
13 to 25 Mbit/s just after the heal, where the released version sent 71 to 87. At about 215 s, when the leases were due to end, devices fell back on each other, and a machine's
connections went from 800 to 4,400. The simulation makes its own dials, so it could not see this. `TestNoDialCanSleepThroughTheEndOfAPartition` does.

**A host talked itself down to 1.5 Mbit/s.** It took other people's queues in the wave for its own, and stayed there for 45 s. Where it was the only host in reach,
`no-centre` failed. [The scheduler's entry](uplink.md) has the fix. Otherwise the hosts' estimates had a median of 93 to 103 Mbit/s, and eight in ten lay between 75 and 160.
Most had none for the first 12 s.

**The tail before any event is spread thin.** From 30 to 90 s at `354f363`, a tenth of the small writes took over 300 ms. They were in 112 spaces, a fifth of them in the largest. They were
large, 44 KB at the median, and 95% had been saved within 200 ms. Typically three of a write's readers were late, and some readers were late 30 times. A small write's mean wait for its
turn on a host was 10 ms. Which hop takes the rest was not found.

**Carriers did not pay.** In two pairs of runs they took 100 ms and nothing off the undisturbed p99, and hosts sent a quarter more. After the wave, 59 writes took over 5 s with them
and 9 without. Both runs with them failed a check. The second failure was one send in 1.2 million, of a version that the sender had "never stored whole". The same peer did that 46 times
at twice the rate. No history was kept, so whether the product or the checker is wrong is not known. Carriers are now off by default.

**Twice the rate is past the limit, for both versions.** `--rate-factor 2` also doubles the grants, and the median host sent about 2.5 times as much.
The new version leaves ten times as many writes undelivered, although its busiest host sends less. That was not traced.

| | Before any event | Of 15,327 writes then, those that a reader waited for in vain | Hosts' uplinks then: median, busiest | Failed besides `exact-holdings`, `no-centre` and `nothing-lost` |
|---|---|---|---|---|
| Released | 1,078 / 14,472 | 19 | 62%, 93% | `same-answers` |
| `354f363` | 330 / never | 311 | 68%, 83% | `hash-grants-nothing`, once: a closed connection for the real hash |
| `1447ea4` | 415 / never | 227 | 66%, 84% | `same-answers`, `no-side-door` |
| `a46c962` without carriers, 60 of 70 summaries | 383 / never | 219 of 10,628 | 56%, 80% | The rest could not be judged |

## A run that cannot be trusted

With 1% loss, `a46c962` without carriers had medians of 113 ms saved and 262 delivered before any event, and failed `nothing-lost`, `exact-holdings`, `full-cascade`, `same-answers` and `no-centre`.
From its first second, writers were told that their access had been revoked, and such failures fell steadily towards the end. That is what the previous run's final records would cause.
Both runs had the same seed, keys and addresses, and each machine had started the second as soon as it had finished the first, while others may still have been running.
This is an inference, and the run was not repeated. No other run refused a small write before its first event. Let every machine finish before starting again.

## Wrong guesses

- That relays had caused the stalls after the heal. They arrived between the same two runs as the lost bound.
- That cold connections were the tail. Over half of a host's connections had a window under 20 packets, and [a first write is 40 ms slower](quic.md). But a
  large first window on every machine took 31 ms off the median and only 67 ms off p99.
- That runs on one machine would predict these. There the undisturbed p99 delivered was 326 ms released and 235 ms with relays, a third of what separate machines gave.
  That workload is half the size, and has no TCP windows.

## The figures of commit a46c962, on 70 machines

On an undisturbed network a write is saved in 101 to 103 ms and has reached its last reader in 160 to 163 ms, at the median.
At p99 that is **296 to 314 ms and 824 to 884 ms, against targets of 150 and 250.** Of the phases with a target, only the loss of a host meets it.

Against 0.2.0, the slowest deliveries take about a sixth less time, and the median write suffers much less in a reconnect wave or a heal. The slowest saves are a little slower.
Backlogs, which now wait behind live writes, take about twice as long to clear. In a partition, more writes wait for a host before they count as saved.

    harborline-load run workloads/real-links.json --scale 0.1 --hosts-apart --outside-links \
        --machines 'test%d' --count 70 --index 17 --start 1900000000 --summary summary.json.gz

That is a tenth of the network: 35 community peers, 6,056 devices, 900 spaces and 400 blobs a second for 240 s. Each community peer had a machine of its own,
capped at 100 Mbit/s each way. The devices shared 35 more, and the [load tool](../docs/load.md#links) held each to 10 Mbit/s up and 50 down. All traffic crossed
the kernel's TCP, with BBR, 1,500-byte packets and a 40 ms round trip.

| Writes up to 64 KiB | Target | This version | 0.2.0 |
|---|---|---|---|
| Before the first event: saved, p50 |  | 101; 103; 101 | 105; 106; 104 |
| Before the first event: delivered, p50 |  | 161; 163; 160 | 169; 171; 168 |
| Before the first event: saved | 150 | **314**; **305**; **296** | **270**; **279**; **268** |
| Before the first event: delivered | 250 | **858**; **824**; **884** | **996**; **1,036**; **1,016** |
| All of the steady phase: saved | 150 | **323**; **354**; **333** | **2,487**; **1,089**; **792** |
| All of the steady phase: delivered | 250 | **4,844**; **8,456**; **6,464** | **22,421**; **9,720**; **9,817** |
| A host is killed: saved | 1,000 | 350; 354; 302 | 333; 350; 311 |
| A host is killed: delivered | 2,000 | 1,383; 1,144; 1,046 | 1,369; 1,468; 1,167 |
| Reconnect wave: saved | 300 | **611**; **548**; **636** | **1,016**; **957**; **816** |
| Reconnect wave: delivered | 1,000 | **1,264**; **1,558**; **3,702** | **3,666**; **4,090**; **3,739** |
| Partition: saved |  | 8,046; 7,504; 6,528 | 1,089; 1,078; 1,100 |
| Partition: delivered |  | 2,945; 2,774; 2,975 | 4,090; 4,298; 3,666 |
| The 10 s after it heals: saved | 300 | **2,038**; **3,488**; **3,815** | **21,122**; **6,089**; **4,429** |
| The 10 s after it heals: delivered | 1,000 | **32,400**; **39,534**; **22,645** | **38,755**; **35,436**; **27,358** |
| Of 3,948 writes in the partition, not saved in 30 s |  | 14; 15; 16 | 0; 0; 0 |
| Of 14,386 steady writes, those that a reader waited for in vain |  | 6; 1; 1 | 5; 1; 1 |

| Catching up | Target | This version | 0.2.0 |
|---|---|---|---|
| Reconnect: first document | 1,000 | **2,693**; **2,774**; **3,221** | **2,693**; **2,614**; **2,207** |
| Reconnect: fully current, beyond what the link needs | 10,000 | **33,382**; **31,136**; **29,041** | **13,907**; **14,186**; **15,210** |
| Reconnect: share of the bytes allowed | 1 | 0.89; 0.89; 0.92 | **1.07**; **1.03**; **1.09** |
| Grant: first document | 1,000 | **6,861**; **8,046**; **7,887** | **7,732**; **5,794**; **5,969** |
| Grant: fully current, beyond what the link needs | 10,000 | **36,148**; **37,243**; **29,331** | **20,500**; **17,139**; **15,671** |
| Grant: share of the bytes allowed | 1 | 0.89; 0.90; 0.90 | **1.14**; **1.17**; **1.02** |
| After the partition: fully current, likewise | 10,000 | **61,251**; **65,020**; **52,236** | **42,386**; **40,732**; **39,930** |
| 30,000 grants cut: in force on all in reach | 1,000 | 115; 176; 146 | 150; 136; 135 |
| Convergence | 10,000 | **51,719**; **43,671**; **48,722** | **25,265**; **25,772**; **23,100** |

The steady phase includes the half minute after the wave and after the heal, whose backlogs decide its p99.

**One run of this version failed a check.** In `hash-grants-nothing`, one of 888 probes differed: a removed person was refused a made-up hash, and then could not reach
the host to ask for a real one. No blob was sent, and the cause was not traced. Every other check passed in all six runs.

**At twice the rate both versions are overloaded.** With `--rate-factor 2`, before any event, this version saved in **383** ms and 0.2.0 in **1,078** (target 250). Some reader waited in vain
for 2% of this version's writes, and for 0.1% of 0.2.0's, whose p99 delivered was **14,472** ms (target 500). In both, the backlog outlasted the run, and `exact-holdings`, `no-centre` and `nothing-lost` failed:
saved versions were still unreadable on some peers a minute after the load. That is one run each, and this version's lacks 10 of the 70 machines' summaries.

**There is no sound figure for 1% loss.** The one run failed five checks, and [was probably spoilt](#a-run-that-cannot-be-trusted) by the run before it. It needs repeating.
On one machine, with the load tool's own links and 1% loss, one run of `real-links-small.json` at commit `4cb378a` passed every check.

### How far to trust it

- "This version" is commit `a46c962`, changed so that no reader is handed to a relay or another host, as is now the default. Later commits were not run on these links.
- The two versions ran side by side, on three sets of machines in rotation, with one seed.
- The machines were virtual, with two AMD EPYC cores and 8 GiB. Their speeds differ by up to a factor of two, and their traffic goes through tunnels on their own cores. None used over a third of its CPU across a run.
- Delivery times compare two clocks, which differed by 2 to 4 ms at the median after the load, and by 31 ms at most.
- The partition is made above TCP. Only this version's load tool questions the peers during the run, which is extra work for them.
- The content is incompressible, so these runs gain nothing from compression.

### One edit to 30 readers

One author, three hosts and 30 readers had a machine each, capped at 10, 100 and 50 Mbit/s, with a 40 ms round trip. The author replaced one document with random bytes
100 times. The time runs until the last reader has read them. The target is a third of Syncthing's p99, and **it is missed at both sizes**.

    go -C experiments build ./audience
    audience --system syncthing --binary ./syncthing --size 11000 --machines a,h1,h2,h3,r1,r2,... --index 4

| p50 / p99 | 11 KB | 44 KB |
|---|---|---|
| Commit `a46c962` | 87 / **95**; 87 / **98** | 207 / **563**; 206 / **393** |
| 0.2.0 | 85 / 113 | 204 / 359 |
| Syncthing 1.30, each device linked to all three hosts | 183 / 217; 189 / 204 | 341 / 743; 319 / 600 |
| Syncthing 1.30, each device linked to one | 230 / 250 | 317 / 328; 326 / 344 |

A small edit takes under half of Syncthing's time. At 44 KB the median is two thirds of Syncthing's, but the p99 is worse than that of its better layout.
In a run whose traffic was counted, one host sent all 30 copies, which takes 105 ms at that size. Syncthing is conda-forge's build, [tuned](../experiments/audience/syncthing.xml), with fsync on,
and is told of each edit. All of these used BBR. At 11 KB on cubic, Syncthing took 169 / 179 and 0.2.0 took 85 / 104.

## Commit 68b9eab on fast links

With no cap on any link, **this version is slower than 0.2.0 at p99**, and misses the target of 65 ms for saves. The medians are 3 to 4% slower.
These are three alternating runs of each version on an otherwise idle 32-core machine: `peak.json` cut to 20 s, with `--seed 7 --rtt 40ms`, and writes of all sizes. Every check passed.

| p99, ms | Commit `68b9eab` | 0.2.0 |
|---|---|---|
| Saved | **139**; **101**; **83** | 65; 50; 49 |
| Delivered | 77; 69; 71 | 58; 51; 65 |
| One `fsync` | 54; 47; 48 | 41; 6; 3 |

The cause is not known. The slow `fsync` suggests more work on the one disk that all the peers share. Each version ran with its own load tool, and only this version's questions the peers during the run.

## The tail, traced

The sockets' own counters from those runs explained it. Of the hosts' connections that had sent over 500 KB, nearly half had left BBR's first phase, and a tenth were paced at under 5 Mbit/s. BBR takes the tail of each
burst for all that the path can carry, so on a mostly idle connection its estimate only falls. `experiments/testbed` was built to have the kernel's TCP on one machine, and a temporary build logged each hop of each write.
These are single runs at `--scale 0.03` on a busy machine, from 30 to 40 s into the load, so about 250 writes each.

| p50 / p90 / p99 | Saved | Delivered |
|---|---|---|
| Before | 103 / 203 / 284 | 176 / 384 / 1,013 |
| BBR restarted after each pause | 95 / 132 / 194 | 145 / 222 / 453 |
| And pings that open the window, and [carriers](carriers.md) | 85 / 108 / 149 | 123 / 181 / 308 |

The window grows by segments and not by bytes, so a ping that is sent a byte at a time opens it. That amounts to a first window of 56 packets, on a path that has not been shown to carry them.
The peer's own window and pace still bound what is sent. Padding would have been the honest proof, at 80 KB for each connection.

What was left was each host's estimate of its uplink:

- TCP mixes the writes of an unpaced burst, so first readings were 5 to 30 times too high, and the pace kept returning to them. The router's queue overflowed, and a lost packet cost a write 500 to 1,200 ms.
- A crowd of starting devices left hosts paced at 10 Mbit/s. Small steps up, added against the first fault, made that last ten seconds. A low capacity is now doubled after a pause.
- Not mended: a host measures a connection's round trip once, often while the device is busy. Its later echoes then look early, and a tenth of the estimates are 200 Mbit/s or more.

From 15 s on, three runs with carriers gave p99 delivered of 298, 259 and 269 ms. A fourth, on a starved machine, is left out.

## Fast links

On a quiet machine saved p99 was 65 ms with and without `Store.Reanchor`, and with and without the load tool's questions. The disk's writes and flushes were within 4% of 0.2.0's. So those guesses were wrong.
The trace showed a tenth of the writes waiting 15 to 20 ms before they were signed: each public one started a process to look for metadata, though its author had confirmed it and the findings were thrown away.
With that gone, the wait's p99 is 6 ms. The only comparison since was on a disturbed machine, and this version lost it clearly.

## Commit 12484be against 0.2.0

The versions took turns on the testbed, three runs each, with 18 hosts and 3,000 devices and before the first fault. Times are in ms, and p99 unless marked. These runs were not traced.

| Writes up to 64 KiB | Target | Commit `12484be` | 0.2.0 |
|---|---|---|---|
| Saved, p50 | | 78; 78; 78 | 98; 97; 94 |
| Saved | 150 | 128; 110; 128 | **284**; **273**; **255** |
| Delivered, p50 | | 116; 115; 115 | 176; 176; 163 |
| Delivered | 250 | **532**; **323**; **1,036** | **816**; **784**; **761** |
| The slowest delivery | | 2,185; 2,537; 5,091 | 1,410; 1,277; 1,329 |
| The busiest host's Mbit/s | | 30; 29; 29 | 39; 41; 41 |
| Cores that the hosts use together | | 2.3; 2.4; 2.3 | 1.7; 1.5; 1.5 |

On fast links, with `peak.json` cut to 20 s, `--seed 7` and `--rtt 40ms`, on a machine whose own host was short of CPU and disk. On a quiet one 0.2.0 saves in 52 to 71. Every check passed.

| | Commit `12484be` | 0.2.0 |
|---|---|---|
| Saved, p50 | 70; 55; 57 | 51; 51; 52 |
| Saved | **419**; **317**; **293** | **84**; **252**; **175** |
| Delivered | **183**; 124; 114 | 74; 71; 75 |
| One `fsync` | 290; 293; 211 | 24; 109; 133 |
| Cores that the hosts use together | 8.9; 9.3; 9.4 | 8.3; 7.9; 8.2 |

## Two runs that failed

Both were the whole workload at `--scale 0.03` and commit `12484be`, on a machine with a load average of about 100. [Starving a run on purpose](packet-loss.md) later gave the same signs.

| Run | Failed | Signs that the machine was at fault |
|---|---|---|
| No loss | `same-answers`, `nothing-lost`, `exact-holdings`, `full-cascade`, `no-centre` | Memory was nearly exhausted. The tool's own lag was 13 s at the median, and an `fsync` in memory took 15 s |
| 1% loss | `exact-holdings`, `no-centre` | Set-up did not finish, and the lag's p99 was 268 ms. That may not explain it all: for two minutes the hosts sent almost nothing |

The last full run that passed with carriers on was `real-links-small.json` on the load tool's own links, before the changes to the estimate.

## Commit 115e8d7 on 70 machines

The first run of [the new estimate](estimate.md) on separate machines, set up as at the top of this page. One set of 70 ran this version and 0.2.0 by turns. "Mended" is the same commit with the change of `ad5584c`, described below.
Figures are p99 saved / delivered in ms. Every check passed in all six; 0.2.0's load tool has fewer of them.

| Run | Before any event | Steady | Host killed | Wave | Partition | Healing |
|---|---|---|---|---|---|---|
| Target | 150 / 250 | 150 / 250 | 1,000 / 2,000 | 300 / 1,000 | | 300 / 1,000 |
| 1: `115e8d7` | 178 / 559 | 213 / 769 | 143 / 605 | 710 / 1,573 | 10,115 / 2,693 | 3,158 / 13,769 |
| 2: 0.2.0 | 268 / 1,016 | 724 / 9,528 | 317 / 1,264 | 1,036 / 3,777 | 1,089 / 4,385 | 4,214 / 26,553 |
| 3: `115e8d7` | 164 / 559 | 201 / 901 | 144 / 553 | 724 / 1,369 | 7,430 / 2,693 | 2,251 / 11,626 |
| 4: 0.2.0 | 270 / 996 | 901 / 9,528 | 387 / 1,424 | 919 / 3,221 | 1,122 / 4,090 | 7,732 / 26,553 |
| 5: mended | 152 / 427 | 195 / 717 | 153 / 320 | 605 / 1,453 | 5,852 / 2,614 | 1,264 / 11,173 |
| 6: 0.2.0 | 270 / 1,026 | 746 / 9,817 | 343 / 1,468 | 1,078 / 3,523 | 1,078 / 4,049 | 3,385 / 31,136 |

| | Runs 1; 3; 5 | 0.2.0 |
|---|---|---|
| Percent of its uplink that the median host used before any event | 26; 25; 26 | 23; 24; 24 |
| The same for the busiest | 45; 44; 41 | 57; 57; 56 |
| Cores that the hosts used together | 6.8; 6.7; 6.8 | 4.6; 4.5; 4.5 |
| Of 3,948 writes in the partition, not saved in 30 s | 14; 14; 14 | 0; 0; 0 |
| Reconnect: first document, p99 in s (target 1) | 2.9; 2.3; 2.6 | 2.3; 2.6; 2.3 |
| Reconnect: current, beyond what the link needs (10) | 8.0; 9.2; 7.4 | 14.5; 15.5; 17.7 |
| After the partition, likewise (10) | 23.8; 23.8; 23.3 | 41.1; 41.6; 39.5 |
| Convergence after the load, in s (10) | 36; 13; 49 | 25; 22; 20 |

Convergence, the wave and the healing were not traced. Another 35 machines ran `--scale 0.05`, once for each row, without the mending. Every check passed.

| Run | Before any event | Steady | Host killed | Wave | Healing | Uplinks before any event: median, busiest |
|---|---|---|---|---|---|---|
| With tracing, at `a8f84a9` | 160 / 559 | 205 / 624 | 129 / 407 | 543 / 1,589 | 3,594 / 6,400 | 24%, 35% |
| Cubic | 180 / 532 | 217 / 689 | 158 / 543 | 379 / 1,468 | 2,414 / 7,579 | 23%, 40% |
| 1% loss | 276 / 565 | 284 / 669 | 302 / 458 | 501 / 1,067 | 1,369 / 8,976 | 24%, 37% |
| Twice the rate | 245 / 724 | 582 / 14,472 | 219 / 866 | 1,315 / 2,274 | 4,518 / 44,548 | 48%, 63% |

Cubic's median delivery before any event was 215 ms, against 118. At twice the rate a reader waited in vain for 20 of 14,354 steady writes.

**The tail is mostly one slow hop.** In the traced run, nearly all of the slowest 2% spent 400 to 700 ms between a host's socket and the receiver, and little in any queue of the peer's.
One host's kernel sent 0.4% of its segments again, so these are taken to be lost packets. Why one costs that long is not known.

The hosts believed in 124 Mbit/s at the median. Bursts of a few hundred KB had "proved" that, most likely because the cap lets a short burst through, and only an overrun could take an estimate below a proof.
The testbed's links have no such allowance, so it had not shown this. With proofs that must last 70 ms, a second traced run had estimates of 98 to 110 (p10 to p90), and gave 143 / 422 where the first gave 158 / 554.
What was left came in the first six seconds, before hosts have a pace, and in two crowded spells. From 15 to 60 s, p99 delivered was 254 to 269.

**Power loss.** In an 89 s run of the mended version, two hosts lost power together for 15 s. The outage gave 150 / 761. `no-centre` had nothing to examine, and every other check passed.
A first attempt failed `nothing-lost`, `exact-holdings` and `intact-content`, and is void: the logs show that one host of the run before was still up, with the same keys, for the first 11 s of its set-up.
Writes were refused as revoked before the outage, as in [the spoilt run above](#a-run-that-cannot-be-trusted).
