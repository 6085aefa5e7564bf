# Where the time goes, on the whole network

## The question

One machine of 32 cores holds a twentieth of the brief's devices, on links that the load tool imitates. No version since 525128a has run at the full size.
So nobody knows whether 350 community peers and 60,000 devices are held up by CPU, by uplinks, by disks or by each other, nor whether every saved write can be read back there.
The smallest cluster that can say has a machine for each community peer, since a cap applies to a machine. A run at a tenth of the size comes first, to prove the method and to size the machines.

## The run

`real-links.json`, seed 8602, at commit 60920050, once, at its full size: 350 community peers, 60,000 devices, 9,000 spaces, 1,000 writes and 28,500 deliveries a second.
No more than 500 machines were to be had. So each community peer had one of three cores, capped at 100 Mbit/s, and the devices shared 150 of six cores, 400 to each.
All traffic crossed the kernel's TCP, with 1,500-byte packets and a round trip of 40 ms. The machines were virtual, and their speeds differed by a factor of 1.6. It took 585 core-hours, a third of them before the load tool had started.

    harborline-load run workloads/real-links.json --seed 8602 --hosts-apart --outside-links \
        --machines 'test%d' --count 500 --index 17 --start 1900000000 --summary summary.json.gz

The tool was built with three times its usual room for summaries, so that no time was sampled. It traced one write in eight. [Its whole report](whole-network.txt) is kept.

## The table

Single requests are writes of up to 64 KiB. A machine has **finished** a phase once its devices have every write that was made in it. Those times count from the end of the phase.
Shares are means over the machines, from the start of the phase until 90% had finished. Each pair is community peers; devices.

| | Steady, 0 to 90 s | A host is killed, 90 to 95 s | 12,000 devices return, 120 to 130 s | A partition, 160 to 205 s | It heals, 205 to 215 s |
|---|---|---|---|---|---|
| Saved, ms: median; p99 | 102; 270 | 97; 238 | 115; 582 | 98; 1,046 | 305; 2,438 |
| Delivered, ms: median; p99 | 147; 4,298 | 139; 1,016 | 209; 5,794 | 127; 2,774 | 884; 52,236 |
| The same, without the ten largest spaces | 143; 696 | 135; 496 | 199; 1,670 | 123; 1,755 | 824; 16,801 |
| **The limit** for both, ms | 69; 96 | 69; 96 | 69; 96 | 69; 96 | 69; 96 |
| Delivered, over the limit | 2.1; 45 | 2.0; 11 | 3.0; 60 | 1.8; 29 | 13; 540 |
| Finished, s: half; 90%; the last | 1.3; 6.2; 12.2 | 1.6; 4.2; 12.1 | 6.6; 13.6; 33.5 | 7.9; 30.9; 77.0 | 56.4; 83.2; 98.7 |
| The long tail, s | 6.0 | 7.9 | 19.9 | 46.1 | 15.5 |
| Backlogs fetched, s from the event: half; 90%; the last | | | 22; 36; 40 or more | | 72; 97; 109 |
| **The limit** for those, s | | | 7 | | 10 |
| Computing: the peers, % of cores | 10; 20 | 11; 21 | 13; 28 | 15; 27 | 10; 18 |
| Computing: carrying packets and all else | 23; 10 | 22; 11 | 29; 17 | 26; 15 | 21; 11 |
| Withheld by the machine's host | 7; 10 | 8; 8 | 7; 7 | 8; 7 | 6; 5 |
| Idle for the disk | 0.2; 0.4 | 0.2; 0.4 | 0.2; 0.5 | 0.2; 0.4 | 0.1; 0.3 |
| Idle otherwise | 60; 59 | 59; 60 | 51; 48 | 52; 50 | 62; 66 |
| Sending, % of a community peer's uplink: mean; the busiest | 38; 88 | 40; 91 | 61; 95 | 41; 84 | 29; 70 |
| % of the time in which a thread waited for a core | 22; 19 | 22; 18 | 30; 31 | 30; 28 | 22; 18 |
| The same, for the disk | 0.5; 1.0 | 0.5; 0.8 | 0.6; 1.4 | 0.8; 1.1 | 0.5; 0.7 |
| Goroutines that wait for a lock | 0.6; 0.05 | 0.6; 0.05 | 1.0; 0.6 | 27; 0.6 | 22; 0.4 |
| % of community peers' TCP segments sent again | 0.14 | 0.07 | 0.56 | 1.3 | 1.5 |
| The slowest 2% of writes waited, s: in a queue; to be asked for and sent again; on a link | 3.0; 7.4; 0.3 | 3.5; 1.0; 0.4 | 3.2; 1.2; 0.7 | Not traced | 4.4; 45.8; 1.5 |
| Of the slowest 1%, those in the six largest spaces | 91% | 88% | 87% | 52% | 95% |
| Why the last were last | Waiting for one full relay | The same relay, and one full host | More work: 144 uplinks were over 80% | Waiting for the heal's backlog | More work, on the largest spaces' hosts and relays |

**The limit** of a write is its upload at 10 Mbit/s, with 8% for headers, and one round trip. It leaves out every copy but one. A queueing model of the best tree that we know gives 94 and 155 ms, and 137 and 196 in the three largest spaces.
The limit of a backlog is its bytes over all the uplink that new writes leave free. The wave's was 19 GB, as sent, over 22 Gbit/s. The partition's is 29 GB by arithmetic, over 24.6 Gbit/s. Community peers in fact sent 63 GB of backlogs after it, with those of new grants.
Bare TLS needs about 50 µs of CPU for a delivery. Community peers used 4,300 and devices 7,300, with the load tool's own work. Most of that is the upkeep of idle connections: a delivery comes with 7.8 pings and pongs.

The median steady write spent 2 ms in signing, 70 in its upload, 26 in its host's queue, 49 on the way to its last reader and 1 in opening.

## What it shows

**The machines mostly wait, and the tail is a few uplinks.** Cores were half idle in every phase, and disks hardly count. When a machine finished had nothing to do with its speed (a correlation of 0.1 at most), and little with what its host withheld (0.2).

- **Steady.** One relay of the largest space sent 88 Mbit/s for 70 s, and kept its readers 7 to 9 s behind, while the mean uplink sent 37. It was the last hop of half of the slowest traced writes. One host did the same to the sixth space. Nothing took readers off either. [A later change](strain.md) is meant to.
- **The other spaces' tail** is mostly on the link to the reader. Those seconds are the ones in which its host sent hundreds of segments again, so the host had overrun its cap.
- **The heal.** For its first 10 s, 189 goroutines waited for a lock on the mean community peer. It used 0.87 cores of its three, and none used over 1.1, so the node's one lock is the likely limit then. Then 298 uplinks were over 70%. After 35 s only 26 were, and the largest spaces went on alone for a minute more.
  The last were the hosts of the third space, whose 30,000 grants had been cut meanwhile.

## What stands in the way

1. **The largest spaces' backlog after a heal** goes through their five hosts and some of their relays, while 320 uplinks have room. It takes 109 s, against a limit of 10.
2. **The node's lock,** in the heal's first 10 s. What holds it then was not profiled.
3. **Hosts overrun their caps.** In a smaller run, a tenth of their estimates were 8 to 20% too high, and the rises that we read came from probes whose echoes were uneven. The estimate makes no use of lost packets.

## The checks

17 of 19 passed. **`nothing-lost` passed, with 378,906 versions examined,** so the 891 unread writes of an earlier version did not come back.

- `exact-holdings` failed 57 times in 256,827. Some peers still lacked items 95 s after the heal, which is the backlog above.
- `no-centre` failed twice in 68,358. Both writes were made 2 s into the partition, with none of their five hosts in reach, and took 12 and 13 s.

## A tenth of the size

The first run had 35 community peers of two cores and 6,000 devices on 25 machines of four, with seed 8601. Its largest space has 95 people. All 19 checks passed.
Delivered was 139 and 689 ms when steady, 127 and 403 at the kill, 178 and 1,355 in the wave, 124 and 2,207 in the partition, and 553 and 13,769 in the heal. So a tenth shows the small spaces' tail, and not the large ones'.

## Again, at a tenth

Since those runs, one `Progress` message has replaced most hints, confirms and pings, and sockets are served differently. We asked what that did to the table, and what holds the node's lock in the heal.
The full size takes 585 core-hours, and about 300 were left. So this is the run above again, with its seed and sizes of machines, at commit 787a75fb. It took 27 core-hours, and [its report](tenth-network.txt) is kept.
Twelve community peers were profiled for 30 s of it. **All 19 checks passed.**

| | Steady, 0 to 90 s | A host is killed, 90 to 95 s | 1,200 devices return, 120 to 130 s | A partition, 160 to 205 s | It heals, 205 to 215 s |
|---|---|---|---|---|---|
| Saved, ms: median; p99 | 103; 268 | 99; 262 | 117; 710 | 99; 761 | 242; 1,191 |
| Delivered, ms: median; p99 | 144; 662 | 135; 375 | 205; 1,453 | 124; 2,640 | 521; 11,626 |
| The same, in the first run of this size | 139; 689 | 127; 403 | 178; 1,355 | 124; 2,207 | 553; 13,769 |
| **The limit,** ms, counted as above | 69; 96 | 69; 96 | 69; 96 | 69; 96 | 69; 96 |
| Delivered, over the limit | 2.1; 6.9 | 2.0; 3.9 | 3.0; 15 | 1.8; 28 | 7.6; 121 |
| Finished, s: half; 90%; the last | 0.2; 0.2; 0.3 | 0.5; 0.5; 0.5 | 0.3; 0.3; 0.5 | 0.1; 0.3; 0.3 | 8.0; 11.5; 14.1 |
| The long tail, s | 0.1 | 0 | 0.2 | 0 | 2.6 |
| Backlogs fetched, s from the event: half; 90%; the last | | | 11; 18; 18 | | 32; 37; 45 |
| **The limit** for those, s | | | 5 or more | | 8 |
| Computing: the peers, % of cores | 10; 12 | 11; 13 | 16; 25 | 11; 16 | 23; 29 |
| Computing: carrying packets and all else | 18; 8 | 18; 8 | 29; 16 | 17; 9 | 37; 17 |
| Withheld by the machine's host | 16; 17 | 16; 19 | 17; 14 | 10; 15 | 15; 16 |
| Idle for the disk | 0.2; 0.4 | 0.3; 0.4 | 0.3; 0.5 | 0.2; 0.3 | 0.3; 0.5 |
| Idle otherwise | 57; 62 | 55; 60 | 38; 45 | 63; 61 | 25; 38 |
| Sending, % of a community peer's uplink: mean; the busiest | 26; 47 | 29; 59 | 64; 88 | 21; 81 | 68; 89 |
| % of the time in which a thread waited for a core | 23; 12 | 24; 13 | 41; 30 | 20; 14 | 54; 38 |
| Goroutines that wait for a lock | 0.05; 0.02 | 0.2; 0.03 | 0.6; 0.5 | 0.09; 0.03 | 16; 0.5 |
| % of community peers' TCP segments sent again | 0.18 | 0.03 | 0.91 | 0.02 | 1.7 |
| The slowest 2% of writes waited, s: in a queue; to be asked for and sent again; on a link | 0.1; 0.05; 0.6 | 0.1; 0; 0.3 | 0.1; 0.2; 0.9 | Not traced | 1.8; 8.6; 1.0 |
| Why the last were last | The link to the reader | The same | The same, on fuller uplinks | Not traced | More work: hosts send each other's backlogs first |

New writes leave 2.8 Gbit/s of the uplinks free. The partition's backlog is 2.6 GB by arithmetic, and the wave's had taken 1.6 GB after 10 s.

**The times did not move** by more than one run differs from another. A delivery still costs community peers 3,800 µs and devices 7,200, and comes with 4.7 pings and pongs and 1.8 `Progress` messages.

**Nothing holds the lock for long.** In the heal's first 10 s the twelve peers used 0.56 cores each, a third of it under the lock. Their goroutines still waited 3,900 s for it, against 3 s when steady.
Threads waited for a core 54% of that time, so we infer that holders lose their core. Carrying packets takes more of these machines than the peers do.

| Under the lock | s of CPU, of the twelve peers' 68 | The largest parts |
|---|---|---|
| Choosing what to write | 9.0 | The gate 1.7, finding the next turn 2.2, signing dated receipts 0.5 |
| Handling messages | 7.3 | Storing items 1.2, comparing 0.9 |
| Ticks | 6.6 | Looking over comparisons 1.3, freshness 1.2 |

### What stands in the way now

1. **In a heal, backlogs between hosts go ahead of new writes that are 300 ms late.** One host gave them 74 Mbit/s, and new writes 2. [The logs, and four changes that did not help](heal-at-a-tenth.md), have an entry of their own.
2. **Three tenths of those backlogs are second copies,** by the same logs.
3. **When steady, the slowest writes spend 0.47 s of their 0.78 on the link to the reader,** while the busiest uplink is half used. Community peers' busiest seconds were over their caps, as in the large run.
4. **The largest spaces,** which a tenth does not have. On ten machines, theirs still had a p99 of 2 to 9 s when steady and 39 to 45 s in the heal.

## What was wrong with the tool

About one steady write in a thousand counted as never delivered, though its reader had stored it in 150 ms. That reader was later removed and let in again, and so fetched its preloaded chunks a second time.
The tool took that for their first arrival. It is mended, but both runs have the error, and it accounts for most of the 2.9 s of "keys, kept chunks and opening" in the report.
