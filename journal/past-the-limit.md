# Failing gently past the limit

## The problem

At twice the brief's rate, the three largest spaces of `quarter-network.json` fell minutes behind. A minute after the last write, readers did not know of some saved writes, so they could not ask for them.

## The arithmetic

This is of that run's plan (seed 8802, 240 s) and its report. The busiest of its 88 uplinks carried 95.1 Mbit/s, so all together can send 1.05 GB a second. The pools of the three spaces are large enough to include nearly all.

| | At twice the rate | At 1.5 times |
|---|---|---|
| For readers who are online, with the hosts' and relays' copies | 234 GB, or 93% of the uplinks | 70% |
| With those who return, and newcomers | 285 GB, or 113% | 85% |

| If during the load and afterwards | The backlog is gone, after the last write |
|---|---|
| Every uplink is full of needed bytes, even in the partition | 32 s |
| They go at the pace of a backlog, which is 94% of that | 50 s |
| And 6% of the bytes are second copies, as in that run | 68 s |
| The load goes as it did, leaving 77 GB, and only then are all full | 74 s |

**So the backlog can leave in 60 s only if 91% of every uplink carries needed bytes for all five minutes.** That run reached 82%. It is not impossible, but it leaves no room for a fault, so we do not expect `exact-holdings` or `no-centre` to pass there.
What can hold at any rate is that a reader knows of every write, can open the one that it wants, and is told that it is behind.

## What the traces showed

In `full-uplinks.json` at twice its rate, 19% of the bytes were second copies. 25 s after the load, under half of the uplinks were in use, and the last write came after more than 60 s.
Its links are so slow that every host counts as narrow. So the figures below are of [a workload with links of 40 Mbit/s](../experiments/pastlimit/past-the-limit.json).

1. **A feed went in order, however late.** Once it could not keep up, every write was late, and the reader did not even hold its listing.
2. **A reader's `Skip` never reached its relay.** The gate lets a device tell a relay nothing of content, and dropped it without a word.
3. **Requests crossed their answers.** A reader repeats a request to a relay every second, and in a test 7 to 10% of its copies came twice.
4. **A backlog stayed with its relay,** however full that was.
5. **A relay that had once reported a tiny capacity got no readers, and so never reported again.** Three of eleven were lost to the largest space for a whole run. That belongs to the tree, and is not part of these changes.

A reader that trailed already said so, and `status` already counted missing blobs.

## The design

- **Newest first.** A version that has waited 5 s in a feed goes as a listing, unless it is in the feed's last 80 KiB. The reader pulls its blobs as a backlog, which goes newest first. Blobs that it needs soon take turns with a feed that is 3 s late.
- **Once.** A sender remembers what each reader has had, drops queued copies of that, and ignores a request that comes within 600 ms of the copy, [unless it is a first urgent one](bugs/request-taken-for-crossed.md). A host passes a `Skip` on to the reader's relay, as `Unforward`. The gate's rule for devices stays.
- **By any uplink with room.** Readers that have been fetching for 3 s change places with those of a carrier that has nothing to send, so the tree keeps its shape. A host with room answers a few of them itself.

## What each gains

    go test ./sim -run TestPastTheLimit -v -scale 1 -seed 3

Each cell has seeds 3 and 4, and is of the largest space. These runs are from before the limit of a few readers, below.

| | A reader waits, median, s | p99 | All have all, s | MB sent | Use of the uplinks |
|---|---|---|---|---|---|
| Before | 8.3; 3.5 | 40; 25 | 28; 25 | 2,029; 1,931 | 78%; 79% |
| Newest first, alone | 5.8; 4.4 | 41; 29 | 29; 33 | 2,006; 1,956 | 77%; 70% |
| Once, alone | 5.8; 2.2 | 26; 22 | 28; 25 | 1,956; 1,893 | 75%; 76% |
| Once, and any uplink | 4.7; 3.8 | 24; 18 | 19; 18 | 1,964; 1,901 | 89%; 88% |
| **All three** | 5.1; 3.2 | 38; 32 | 21; 20 | 1,969; 1,907 | 86%; 84% |

**Newest first costs the tail and about 2 s of the backlog,** since what is passed over now waits until there is room. What it gains is not in that table.
After 30 s at twice the capacity, a reader opens a write that it lacks within 3 s, and everyone has the newest within 15 s. Before, neither held. On real peers, a note behind 18 MB for a reader on 1 Mbit/s took 6 s, where it had not come in 60.

## On real peers

That workload at `--rate-factor 2.4 --builds-on latest --rtt 40ms`, on 11 cores of a busy machine, without the checks. Each cell is one run.
The new build of seed 5 had no host's help. Those of seeds 6 and 7 also had that hour's changes to the tree, to heals and to the order on an uplink, so the gain is not this design's alone.

| Before; after | Seed 5 | 6 | 7 |
|---|---|---|---|
| The last delivery, s after the load | 31; 25 | 33; 22 | 31; 25 |
| Second copies, MB of about 5,200 | 407; 260 | 692; 524 | 578; 389 |
| The largest space: a reader waits, median, s | 9.3; 6.8 | 7.2; 7.0 | 17.5; 6.2 |
| p99 | 51; 61 | 50; 58 | 58; 52 |

These two had the checks, and all of that hour's changes. Each is one run.

| | Before | After |
|---|---|---|
| `full-uplinks.json` at twice its rate | `exact-holdings` fails, with writes still coming after 60 s | All 19 pass, and the last comes after 41 s |
| [With a kill, a wave and a partition](../experiments/pastlimit/with-faults.json), at 1.5 times | Not run | All 19 pass |

An earlier build with only some of the changes failed `no-centre` 12 times in 26,860 in the second, on a machine that was short of CPU.

## What failed

- **A host that took over whenever no sender was waiting for its uplink.** It did well in the simulation. On real peers it took 27 and 30 s on seed 5, and 45 s or more on seeds 6 and 7: one host sent to 71 or 94 readers while their relays were idle.
  We infer that it overrated its uplink, so that its queue was in the router. It now helps only while fewer than four peers have something queued.
- **Letting forwarded blobs pass any feed that is 1 s late.** After a heal, 20 of 30 new writes then took over 3 s.
- **Sending the last second of a late feed whole,** and not its last 80 KiB. A burst can fit in that second, and the note behind it took 30 s.
- **Listing all but the last second at once, when a feed is 3 s late** ([the patch](../experiments/pastlimit/leap.patch)). Medians fell, but second copies rose by about 40%. It was tried before the other changes.
- **Giving a relay's feed 10 s.** A reader then waited 6 s to open a write.
- **Sharing a full uplink by reader, and not by space** ([the patch](../experiments/pastlimit/share-by-reader.patch)). The largest space's p90 went from 19 and 14 s to 17 and 11, and a small one's from 7 and 5 s to 18 and 10. It only moves the wait to more spaces, and lets one flood slow them all.

## What is left

- **The shortfall still lands on the largest spaces.** Their readers wait about 7 s at the median, and those of small ones about 1 s.
- **A read can still give up.** It tries each source three times, and takes one that sends nothing for 500 ms for silent. In `full-uplinks.json`, 7 of 887 authors' reads of their own write failed so, against 1 before. One more failed with "item not found". Neither was traced.
- 5 to 10% of the bytes are still second copies, and 16% in `full-uplinks.json`. Most come from changes of carrier, and from a reader that asks its standby.
- Readers change places only among the carriers that their host already uses.
- The brake still cannot hold a crowd.
- [The quarter network](quarter-network.md#past-the-peak-rate) still fails two checks at 1.5 times the rate, and three at twice.
