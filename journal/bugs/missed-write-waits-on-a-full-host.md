# A missed write waits on a full host

**Partly open.** One cause is traced in the simulation, and fixed.
**That is not shown to mend the driver's failure,** and on fresh seeds it gains nothing that the noise would show. A real run shows [a second cause](#a-second-cause-on-real-tcp), which it leaves alone. Nothing is lost: the write is only late.

**Found by** a model tester, with `relay_check.py 4102`. In two runs of three, one reader waited 12 to 21 s for a few writes, around a partition and a frozen relay. The limit is 10 s.

## What the real runs show

The records of the failed runs have only requests and answers. In one, a light reader's answers were marked as old for 9 s, and its next list failed after 10 s with "still fetching what it missed".
In the other, a reader's answers stayed as of one moment for at least 13 s.

Four more runs logged every message, on three shared cores, and **all four passed.** Their worst writes were listed after 6.7, 4.8, 5.2 and 5.0 s. So no real failure was traced.
They do show the cause below in a mild form. This is the time from a reader's request for a missed write to the answer, in s:

| The answer | Count | Median | p90 | Worst |
|---|---|---|---|---|
| A listing, which is the version without its blobs | 590 | 0.17 | 0.40 | 4.3 |
| The whole write | 363 | 0.49 | 1.96 | 5.6 |

## The cause in the simulation

`slow-hosts-benchmark.patch` plays the driver's shape: three hosts of 2.8 Mbit/s, four relays, 21 readers and writes of 60 KB.

    git apply experiments/sharedrelays/slow-hosts-benchmark.patch
    go test ./sim -run TestSlowHostsLoseTheirRelays -v -slow-hosts-seed 11

On that seed one reader waits 15 s:

| Time, s | What the reader sees |
|---|---|
| 61.7 | Its relay is frozen. Its primary names write 36, which was made at 61.4 |
| 62.2 | It has no relay now. The primary owes it the blobs of write 35 |
| 62.9 | Its standby names write 36 too |
| 63.3 | It asks the primary for write 36 |
| 68.9 | The blobs of write 35 come |
| 70.2 | It has a relay again, and new writes come promptly |
| 72.7 | It asks for writes 38 to 40 |
| 76.3 | Write 36 comes from the primary, whole. The listings of 38 to 40 are right behind it |

The code explains that:

1. **`sendQueue.onWant` sends a missed write whole, even on a full uplink.** It lists only for a reader that has a relay, or that asks for over 256 KB at once. Readers that have lost their relay ask for one write each, so the host queues a copy for every one of them.
2. That copy waits behind the blobs that the reader is owed, and has half the weight of other readers' blobs. Later listings and the answers to comparisons share its lane, and wait for it.
3. A new relay takes over only what has not been begun.
4. The reader does not ask its standby. While the primary says that it is behind and some version has come in the last 10 s, `asking.patience` is two minutes.

Seeds 10 and 21, with 9.5 and 8.4 s, also end with a whole write that was asked for. Seed 8, with 8.0 s, does not: its host was just behind with its feed.

## The patch

The fix changes one condition, for the first point. A host that has called relays and whose uplink is full answers with a listing, however small the request. The reader then asks for the blobs, which a relay can take over.

Its test is `TestAHostWithAFullUplinkListsAMissedWriteAtOnce`. The relays of one slow host drop three writes, and 20 readers ask for them.
Without the patch, 88 of 140 requests, counting repeats, have no answer within 2 s. With it, all 53 have one. **The text comes no sooner:** all can read it after 11.1 s without, and 11.3 with. The host has the same bytes to send.

This is the benchmark, with each write timed to its last reader. A cell has the mean write, the mean of each run's worst, and the worst of all, in s. In brackets are the runs with a write over 10 s.
Runs are deterministic. The cause was traced on the first set of seeds, so only the second is fresh.

| Code | Seeds 0 to 24: listed | With blobs | Seeds 100 to 144: listed | With blobs |
|---|---|---|---|---|
| Before | 1.81; 5.5; 15.0 (1) | 2.02; 7.3; 15.0 (3) | 1.87; 5.1; 8.7 (0) | 2.10; 7.7; 17.9 (4) |
| **The fix** | 1.69; 4.6; 9.7 (0) | 1.99; 7.5; 10.4 (2) | 1.82; 5.3; 9.0 (0) | 2.13; 7.9; 12.5 (4) |
| `list-and-pass-blobs.patch`: the listing also passes queued blobs | 1.72; 4.9; 9.7 (0) | 2.02; 7.7; 12.3 (5) | | |
| `list-always.patch`: it lists even if the uplink is not full | 1.67; 4.3; 9.2 (0) | 1.95; 7.3; 14.2 (2) | 1.70; 5.3; 10.4 (1) | 2.01; 7.9; 12.6 (10) |

With the patch, the worst listing of seeds 11, 21 and 10 goes from 15.0, 8.4 and 9.5 s to 6.8, 4.6 and 9.7. Any change sends a run down another path, so one seed is weak evidence.

We expected passing the blobs to matter most, and it gained nothing, in the directed test either. Listing always has the best means, but more late runs.

## A second cause, on real TCP

The driver ran once with the patch. It passed, but one write took **9.3 s,** more than in any logged run without it. The reader never asked for that write, so the changed condition did not apply to it.

| Time, s | What happens |
|---|---|
| 69.5 | The primary has no measured capacity, so it does not pace small writes. It gives TCP 12 copies of write 21 at once, which is 2 s of its uplink |
| 70.5 | The relays are cut off |
| 71.0 | Four readers are sent write 21 again. This one had its listing from the standby, and had asked for the blobs |
| 71.1 | The primary gives TCP 12 copies of write 22 |
| 74.2 | The standby names write 22. The reader has noticed that its primary is behind, and asks nobody |
| 76.1 | The first copy of write 21 arrives |
| 78.9 | The reader changes its primary, and still does not ask, since that one is listing |
| 80.4 | Write 22 arrives from the old primary |

So all of the wait was inside one connection, where nothing can pass. Lost packets are the likely reason, but TCP was not logged. The host had no capacity throughout, and we did not find out why.
Point 4 is common to both causes, so the next thing to try is to let a reader ask its standby for the listing after a few seconds.

## What is left

- The uplink counts as full only while a sender waits for a turn. In seed 10 with the patch, two writes that were asked for still go whole.
- A listing meets the driver's check, but the text can still take over 10 s.
- Points 3 and 4 are as they were.
- Of two later runs of the driver, the one that shared its cores failed. Writes took up to 16 s, and a light reader had not listed two by the end of the run.
- The real reader that was "still fetching" for 10 s may have waited for a comparison in that lane. That is a guess.
- `TestDelivery` and `TestSharedRelays` have not been run at full scale with it.
