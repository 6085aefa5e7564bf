# Estimating an uplink

This gauge, and the pings that opened TCP's window, have since been [replaced](pace.md).

## The problem

On the kernel's TCP the slowest deliveries took 2 to 5 s, and all came in a run's first seconds. A trace of seven hosts on 100 Mbit/s showed why. Their estimates ranged from 2 to 856 Mbit/s.

- Set-up starts a crowd of busy devices, whose late echoes look like a slow uplink. Four hosts began the load at 2 to 8 Mbit/s, and took up to 2.5 s to climb back. A reconnect wave is such a crowd too.
- Only a write to four peers or more could raise the pace.
- A burst of a few milliseconds counted as much as a long one, and nearly always said "faster".

The gauge had eight cases, each added against the last one's fault.

## The design

Too high a pace only moves the queue to the router, as in 0.2.0. Too low a pace delays everything. So the two directions take different evidence (`internal/sync/uplink/gauge.go`).

| | Evidence |
|---|---|
| Up | A proof: so many bytes have been echoed by such a time. Busy receivers can only make it lower, and one path is enough |
| Down | Four of five long readings on four paths or more, each by a factor of six at most. The first overrun of all counts alone |
| Doubt | A capacity that nothing confirms is searched above after 2 to 16 s. One that has not been confirmed three times is searched from 100 Mbit/s |

The last row favours the rate that operators are told to provide. A slower host pays for it with up to three overruns.

These are single runs of `real-links.json --scale 0.02` on the testbed, on eight cores that other work shared. In the first the testbed itself was short of CPU; since then it has had priority.

| | Estimates in Mbit/s: p10, median, p90 | p99 delivered in the first 15 s |
|---|---|---|
| Before | 89, 118, 856 | 2,647 ms |
| Five builds on the way to this one | 82 to 100, 100 to 119, 112 to 140 | 536 to 891 ms |

## Options

| Option | Against |
|---|---|
| Proofs alone, the highest of late, as BBR does | A constant delay in the receivers makes any low pace its own proof. Reasoned, not built |
| The kernel's count of acknowledged bytes | It ends at a proxy, and differs by system. Not built |
| Letting slow growth go 15 or 20% below what has been proved | With other people's queues in the echoes' way, a model used a quarter of the uplink or less |
| Searching at twice the capacity | It overflowed the router's 100 ms: 2,522 packets were dropped in a run, against 53, 822 and 1,419 at 1.6 times |

Wrong guesses: that a host's uplink ever pauses for 100 ms (it answers 60 pings a second), and that ignoring short readings is neutral. A reading is long *because* its echoes were late, so quick short ones must count against a fall.

On [separate machines](real-links.md#commit-115e8d7-on-70-machines) short proofs were too high, so now a proof must last 70 ms, or else counts only up to 100 Mbit/s.

Not mended: a host starts with no pace, and a search can put 100 to 300 ms in the router before its first reading comes.

## Opening TCP's window with pings: kept

[Pings sent a byte at a time](real-links.md#the-tail-traced) open a connection's window to 56 packets. That gains by TCP's counting segments and not bytes, so it needed a second look. One pair of the runs above, p50 / p99 in ms:

| | Saved | Delivered |
|---|---|---|
| With it | 81 / 131 | 113 / 251 |
| Without | 91 / 172 | 134 / 291 |

For fairness, a long upload on cubic shared a 10 Mbit/s link with one 64 KB write a second, each on a new connection with the first window set by `ip route`. Two runs of 30 s each:

| Router's queue | Window | The neighbour's Mbit/s | Packets that it sent again | The write's median, ms |
|---|---|---|---|---|
| 100 ms | 10 | 9.14; 9.14 | 11; 14 | 409; 410 |
| | 56 | 9.14; 9.14 | 21; 43 | 157; 158 |
| 20 ms | 10 | 7.27; 7.33 | 75; 73 | 214; 216 |
| | 56 | 7.17; 7.18 | 213; 208 | 205; 208 |

The neighbour loses 2% at most, but two to three times as many packets, which a call would notice more. It is no more than a connection that has carried one write does anyway.

## The hosts' CPU

A profile of seven hosts has no hot spot. System calls take 22%, waking goroutines 16% and the load tool's own checks 7%. The cost is in small messages: for 18,000 copies of writes, hosts took in 25,000 pings and
28,000 echoes. Nine in ten large writes end with a ping. Leaving out the pings of short bursts saved nothing measurable. Restarting BBR and opening windows take 3%.
