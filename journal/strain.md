# An uplink that falls behind says so

## The problem

On [the whole network](where-the-time-goes.md), one relay kept its readers 7 to 9 s behind for 70 s, while the mean uplink was a third used. On one machine, the largest spaces had a steady p99 of 9.8 s that [nobody had traced](lateness.md#at-full-size).

We played the first 70 s of `largest-spaces-one-machine.json` over 65 machines, so that CPU was no limit, with the load tool's own links. Every peer logged its capacity, its load and each look at its tree. There were two causes.

- **A standing overload.** One host took its 25 Mbit/s for 30, and loads leave out headers and marks. So it reckoned that it used 70 to 90% of its uplink, and no other shape was a tenth better. It fell 6 s behind, and its readers 12 s. Nothing in a load said how late the copies really were.
- **The first 5 s.** The tool caps the links only as the load begins, so hosts began with estimates of up to 79 Mbit/s. Real uplinks do not change like that, but a quiet space that wakes is much the same.

The run of the whole network had no such log. That its relay had the first cause is inferred.

## The design

1. Once a copy of a space's feed has waited 0.5 s for the uplink, the peer counts 40% more of that uplink as taken, in that space. This fades over 20 s. Healthy peers' longest wait was 0.14 s.
2. A tree does not rest while one of its uplinks is over its capacity, if another shape keeps all under 80%.
3. Neither applies in the first 8 s after a quiet space wakes.

No message changes. A better estimate alone would not do: on real caps of 100 Mbit/s, a tenth of the estimates were over 108 and a tenth under 70, even after 25 s.

## Figures

The old and the new ran in turn on those 65 machines, once for each seed. **The new had only the first two rules.** Each run has about 330 writes of up to 64 KiB, so its p99 is its fourth slowest. Times are delivered, in ms.

| Seed | | Median | p90 | p99 | Writes over 2 s: in the first 8 s; later | The slowest in the first 8 s |
|---|---|---|---|---|---|---|
| 7202 | Old | 739 | 1,978 | 10,953 | 2; 28 | 3,158 |
| | New | 746 | 1,264 | 3,286 | 5; 1 | 4,844 |
| 7203 | Old | 649 | 1,355 | 5,091 | 15; 1 | 5,736 |
| | New | 576 | 1,067 | 6,274 | 18; 0 | 6,700 |
| 7204 | Old | 649 | 1,573 | 4,009 | 13; 15 | 4,400 |
| | New | 662 | 1,156 | 7,284 | 19; 1 | 8,046 |

In the new run of 7203 one machine did not start in time. Its two writes count towards that p99 as never delivered, and are left out of the count.

**The standing overloads went: 44 late writes became 2. But the first seconds were worse on every seed, and so was p99 on two.** Every estimate is changing then, and each further move makes readers ask for what they missed.
Hence the third rule, under which those seconds are as they were. It was added after these runs.

Each rule by itself was tried only in a test. Without the first, `TestAnUplinkThatFallsBehindLosesReadersWhateverItsLoadSays` fails. Without the second, a tree that has moved often leaves an overfull relay its readers for up to 32 s.

The simulation's benchmarks hardly notice, since their estimates are right. On seed 2, p99 in `heal` stayed at 332 ms, and in the steady part of `cold` it rose from 1,005 to 1,147.

## The whole workload

Commit 219bbca0, with all three rules, played all 240 s of seed 7202 on ten machines of eight cores. Their hosts withheld up to 59% of a machine's CPU.

| Delivered, ms: median; p99 | Before any event | All steady time | A host is killed | All return | Apart | Healing |
|---|---|---|---|---|---|---|
| [The earlier run](lateness.md#at-full-size), on one machine: p99 | 9,066 | 9,817 | | 10,525 | 11,979 | 20,500 |
| This run | 605; 3,488 | 682; 25,265 | 649; 816 | 858; 15,210 | 731; 12,971 | 3,970; 34,053 |

**It is better before any event, and worse after.** The two runs differ in their machines and in other changes, so neither difference can be put down to these rules.
18 checks passed. `no-centre` failed twice in 6,908, with deliveries of 11 s as the partition began. The slowest steady writes waited 14 s on their readers for earlier versions.

### With the rules off

The same build, with the rules switched off, then played the first 160 s of that seed once, on ten other machines. Those had 13% of their CPU withheld, and the first ten 18%.

| Delivered, ms: p90; p99; and writes over 2 s | 8 to 90 s | 90 to 120 s | All return, 120 to 130 s | 130 to 160 s |
|---|---|---|---|---|
| With the rules | 901; 1,809; 4 | 866; 2,038; 3 | 11,860; 15,210; 14 | 9,157; never; 32 |
| Without | 832; 1,036; 0 | 875; 1,167; 0 | 2,720; 8,712; 9 | 2,802; never; 19 |

**The run without them was better in every phase.** It met no standing overload, so they had nothing to gain. We suspect that they do harm in a wave, as in the first seconds: every uplink is behind then, and a reader who moves must ask for what it missed.
One pair on different machines does not settle that. So the rules end standing overloads, and may make a wave worse. Alternating runs through a wave should decide whether they stay, or apply only while no backlog is being sent.

### Only while no backlog is sent

That form was [run twice](heal-at-a-tenth.md#the-changes) beside a build that differed only in these rules. With them 432 and 351 writes took over 2 s, and without them 407 and 342. Between 8 and 90 s it was 67 and 38, against 56 and 18.

**So the rules are not in the product.** They are in `experiments/heal/strain.patch`, in their first form.

## What is left

- The aim for this workload is a p99 of 1 s. Even p90 is above it. One write of 44 KB to 360 readers takes about 0.6 s on these links, and larger ones queue ahead of it.
- The first seconds, as above. One write of 116 KB that was made then reached one reader only after 60 s, which was not traced.
- A reader that has missed a version waits many seconds for it while a backlog is being sent, and so do the writes that build on it.
