# A new write waits for no backlog

## The problem

On the quarter network, writes of a heal's first 10 s took 42 s at the 99th percentile, and 4.2 s as a crowd returned. [An earlier trace](heal-at-a-tenth.md) had found five causes, and four changes for them had lost.

A scaled copy on real peers filled 11 cores in its heal, and showed only that. So we played one in the simulation: 12 community peers at 40 Mbit/s, ten spaces of 25 to 110 people on shared hosts and relays, a reconnect, and a partition of 30 s.
Writes count from the moment of the heal, for readers on both sides. Every request, park, turn and send was logged, and each slow write was followed back from its last reader. The test and its script are in `experiments/livefirst`.

## How a new write came to wait

| Way | Seen | Now |
|---|---|---|
| 1. Weights added up over spaces. A late write had 16, and each space's backlog for a relay 8 and for readers 1 | Late writes had 2 of 35 Mbit/s | All backlogs together get an eighth of what small writes leave |
| 2. One copy that was 300 ms late demoted its whole space. Every other space then passed it, so it stayed late | A space with a twelfth of the uplink stayed 6 s behind, while the others took 50 ms | Only a space that floods the uplink is demoted so soon. A burst keeps its place, for up to 3 s |
| 3. A write that was made before the hosts had met again, or that was missed in a change of hosts, was found by comparing. Once it had a successor it was history, which comes last | 7 to 25 s | It is new for 3 s on each peer, which says so with one flag |
| 4. A comparison's findings queued behind the reader's own backlog of blobs | A change of hosts took 5 to 10 s to find one write | Blobs that have yet to begin yield |
| 5. A link has one half-sent item in each lane. It kept its low class while another space's write waited for that lane | Read in the code | It has the class of the most urgent that waits |
| 6. A feed that is a second late waits for large writes, which had a low class | 12 s | They have the feed's class |
| 7. A relay took a missed write for a push, which got no turn while it had live ones | 7 to 12 s | It passes large writes, and takes turns with a feed that is late |
| 8. A small write to a host's own reader pulled a large one of the same document into the first class | 21 of 34 Mbit/s for a second | On a full uplink the large one is listed, as for a relay's readers |

Package `urgency` now says what is new, and gives every front its class. The earlier trace said that a fix for 7 "must tell one missed write from a backlog that new writes build on". The flag does that.

## What each step gained

Each cell is one run: the 90th and 99th percentiles in ms, and in brackets the writes over 2 s. A phase has about 110 writes, so its p99 is its second slowest. Any change redraws who serves whom, so only what shows on both seeds counts.

| With 52% and 43% of the uplinks in use | Wave, seed 1 | Seed 2 | Heal and the next 10 s, over 2 s: seed 1 | Seed 2 |
|---|---|---|---|---|
| Before | 2,354; 7,001 (11) | 1,974; 8,457 (9) | 52 | 28 |
| 1, with a sixteenth | 1,703; 7,575 (9) | 2,360; 4,237 (13) | 34 | 7 |
| And 3 | 1,987; 5,387 (10) | 765; 2,009 (1) | 37 | 9 |
| And 7, and no demotion for waiting under 3 s | 1,224; 3,967 (5) | 2,508; 4,775 (10) | 37 | 13 |
| And 4 and 5 | 1,052; 2,547 (2) | 1,730; 6,038 (7) | 62 | 4 |
| And no demotion at all but for a flood | 1,035; 2,075 (2) | 1,075; 1,364 (0) | 30 | 7 |

Seed 1 leaves one host more live writes than its uplink after the heal, which no order can mend. These have four fifths of the rate, and all eight changes:

| p99 in ms, and writes over 2 s | Seed 3 | 4 | 5 | 6 |
|---|---|---|---|---|
| Wave, before | 633 (0) | 3,548 (4) | 1,910 (0) | 1,396 (0) |
| After | 748 (0) | 1,236 (0) | 1,145 (0) | 1,570 (0) |
| The heal's first 10 s, before | 898 (0) | 7,496 (20) | 8,661 (5) | 14,975 (2) |
| After | 1,130 (0) | 6,689 (17) | 11,388 (3) | 3,375 (3) |
| The next 10 s, before | 7,102 (5) | 3,984 (7) | 3,841 (2) | 1,150 (0) |
| After | 2,382 (1) | 2,656 (2) | 1,094 (0) | 939 (0) |
| The last device has the heal's backlog, s: before; after | 23.7; 21.6 | 21.7; 23.2 | 25.6; 24.5 | 22.7; 23.6 |
| The wave's: before; after | 7.9; 10.0 | 6.7; 7.5 | 17.4; 12.4 | 12.3; 22.5 |

With one space of 170 readers, whose partition leaves half of them one host of five, the heal's p99 went from 13,122 to 3,977 ms, and its p90 from 1,242 to 2,253. That is one run each, and both had [the backlog by all hosts](all-hosts.md).

Two seeds ran once more on that code with that hour's other changes to the tree, the backlog and the feed:

| p99 in ms, and writes over 2 s | Wave | The heal's first 10 s | The next 10 s |
|---|---|---|---|
| Seed 4 | 452 (0) | **15,790 (27)** | 3,789 (1) |
| Seed 5 | 591 (0) | 2,652 (1) | 530 (0) |

**Seed 4's heal is worse than before any change.** One host carried 24 readers of the largest space beside three other spaces, and fell 3 s behind. That space was then demoted, and shared equally with the other spaces' urgent requests.
Its readers fetched some writes that their feed also brought. After 5 s the feed turned to listings, and those writes became backlog. We did not find out whether a change caused that, or the new draw of who serves whom.

## On real machines, and two mistakes

That code ran once on the quarter network. The wave's p99 fell from 4.2 to 1.4 s. **The heal's was still 37 s, its median rose from 548 to 957 ms, and the median device was current after 22 s in place of 12.**
Most slow writes were of small spaces, and waited for their hosts' uplinks between 2 and 6 s after the heal. Ten spaces had hidden the first of these causes. Both are inferred from those routes and the code.

- **Small writes that were behind counted as one flow,** beside a weight of 256 for each space's backlog to another host. That is way 1 again. With a hundred spaces they got next to nothing, and so stayed behind. They now keep three quarters, however many spaces there are. With 20 spaces, a clump that needs 0.8 s takes 1.0, and took over 1.5.
- **A missed write's blobs went in the first class.** After a heal that is about 2 s of every uplink's spare room, and late readers ask for second copies too. They now follow the writes that are on time.

A relay's backlog also went back from 64 times a reader's weight to the earlier 8, for the small spaces' sake. The simulation has too few of those to show a gain.

| One run each: p99 in ms, and writes over 2 s | Wave, seed 4 | 5 | The heal's first 10 s, seed 4 | 5 |
|---|---|---|---|---|
| As it ran there | 452 (0) | 591 (0) | 15,790 (27) | 2,652 (1) |
| Missed blobs follow timely writes | 500 (0) | 546 (0) | 4,598 (5) | 2,309 (1) |
| And the three quarters, and the weight of 8 | 547 (0) | 563 (0) | 5,753 (14) | 3,293 (1) |

On seeds 3 and 6 the last row has 581 and 719 ms in the wave, and 1,033 and 4,632 in the heal. The last device has the heal's backlog after 23.4 to 25.5 s, against 21.7 to 25.6 at the start.
Each row has that moment's other changes too. [On real machines](quarter-network.md) the heal's median then fell to 379 ms, and its p99 to 33 s.

## What failed

- **Never demoting** starves what new writes need. Hosts' missing parents waited 5 s behind small writes. So small writes that are 300 ms behind leave the rest a quarter.
- **Demoting a space for a second of its own queue** looked fair, and tripled the tail of every chance burst: 31 writes over 2 s on seeds 3 and 4, against 17. It now takes an uplink that is overcommitted too.
- **Late writes in order of age** made a reader who opens a document wait over 3 s for its turns. They take turns, as before. The tables were measured with that order.
- **A missed write that always passes the feed** kept slow readers from catching up with a burst within a minute. It now passes only large writes.
- **Sending a missed write as live** would have needed no flag. But the gate lets a live write pass under looser rules, so we did not build it.
- **Taking recent writes for new on a device that has just started** made the end of an import urgent, and kept it from its neighbours.

## What it costs

- A heal's last 3 s of writes go ahead of its backlog. They were 9% of the bytes in its first 6 s.
- A burst in one space can delay another's small writes until it counts as a flood, or for 3 s.
- Each peer remembers 3 s of item IDs, which is one map insert for each delivery.

## What stands in the way of 2 s

- **Hosts must meet, and then need a write's ancestors whole.** On the real machines, before these changes, a write of the heal's first second reached its last host after 2.4 s in the median and 9.4 at the 99th percentile. In the lopsided simulation all six writes over 1.2 s waited on a host for parents. The lone host sent the same ones to four others, which asked for them one at a time, each after 1.4 s of queue.
- **A heal doubles every audience at once.** The trees were shaped for half, and some uplinks have more new writes than they can send for 5 to 10 s. Most writes over 2 s that are left wait in such a queue.
- **A feed that is 5 s late turns to listings,** and its writes then come as backlog. On the real machines that took the largest space's slowest readers from 5 s to over 30.
- **A write that takes over 3 s to reach a peer is backlog again** for whoever has yet to find it there.
