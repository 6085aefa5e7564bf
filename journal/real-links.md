# Runs on real links

Every run here is real-links.json at `--scale 0.1`, seed 5, on 70 two-core machines with the kernel's TCP, a 40 ms round trip, 1,500-byte packets
and hosts capped at 100 Mbit/s. Three sets of machines ran at once. Each row is one run, and gives p99 saved / delivered in ms.
The manual has the method and the current figures.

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
