# An uplink that suddenly becomes slower

## The problem

Runs on capped links [collapsed](cheap-links.md#a-wrong-guess-and-what-it-found) unless the caps applied during set-up too. The gauge reads the spacing of a burst's echoes, which needs writes to leave in order.
Once the router is full, TCP's connections take turns, and that order is gone. The package's bench had no such turns. With them, the old gauge found none of 25 falls within a minute.

## The design

A **jam** is a time in which every echo is 50 ms late. Order hardly matters over a whole jam, so its bytes over its length are the capacity.
Jams that add up to 400 ms overrule an estimate that is 2.5 times too high. Content then waits for the queue to drain, for 3 s at most.

Three things tell a busy machine from a slow link:

- A machine that stops for a moment makes a delay that only falls. A jam counts only if its delay grew.
- Busy receivers have queues of their own, so later marks overtake earlier ones. No jam counts while that is common.
- If echoes are still late after the pause, the old estimate comes back.

## Figures

The workload is `largest-spaces.json` cut down to 16 community peers on 25 Mbit/s and 400 devices, for 20 s at `--rtt 40ms`, on four cores. Old and new alternated, and differed only in package `uplink`.
The new one also has the two changes in [stalls-and-marks.md](stalls-and-marks.md), though these links lose nothing. The closing drill was left out, so the checks that need it did not run. The others passed.

| Delivered, ms, seeds 1, 2 and 3 | p50 | p99 |
|---|---|---|
| Before | 3,034; 9,157; 7,809 | 17,139; 46,357; 39,534 |
| After | 588; 731; 543 | 1,755; 6,793; 2,666 |

On the bench, with 20 seeds that the tests do not use:

| Mbit/s | Offered | Found after: median; worst | Estimate over capacity, 6 s later |
|---|---|---|---|
| 1,000 to 25 | 70 | 0.85; 1.7 s | 0.95 to 1.08 |
| 200 to 25 | 70 | 0.62; 0.9 s | 0.93 to 1.42 |
| 1,000 to 100 | 400 | 0.75; 1.1 s | 0.80 to 1.13 |
| 200 to 25 | 38 | 0.84; 1.5 s | 0.68 to 1.06, and once 0.05 |
| 100 to 5 | 20 | 1.7; 2.8 s | 0.46 to 1.46, and once none |

[Later work](shared-relays.md#the-pacer) removed most such outliers. A delay that builds up on all paths and is gone within a second is taken for a fall, in 38 of 40 seeds.
The estimate is then back after a median of 1 s, and 5.9 s at worst. A comparison on real processes that were short of CPU gave no figures.

## The reverse

An estimate that is in doubt, and that a write beats twice over, is dropped. Small writes then go unpaced, which is safe now that a jam can be measured.
In the four cases of `TestAWronglyLowCapacityIsLeftWithinOneWrite`, the next write uses over 0.9 of the link. Three used to reach 0.41, 0.71 and 0.32.
Probes also get faster while they pass, and a fast probe is no longer ignored for being short. That last change alone took the worst of 24 seeds on a busy machine from 0.36 of the link to 0.78.
It overshot with mild noise, so it now applies only in doubt, and a rise can be taken back. The worst seed was then 0.57 to 0.68, from build to build.

## What failed

- **Asking for one jam whose queue grows steeply** (`experiments/steepjam`). It worked on the bench, and a real run still had a median of 2.9 s. A trace showed that real jams last 200 to 600 ms, and come in series.
- **Trying the new capacity at full pace.** What was left of the queue then never drained, and passed for someone else's.
- **Barring trials for some seconds after one had failed.** Under a lasting delay they came back, and the delay's end confirmed one. The delay is now subtracted instead.
