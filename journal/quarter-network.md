# A quarter of the network, on real machines

## The questions

One machine imitates links above TCP, with no slow start and no lost packets, and cannot hold the largest space beside 2,249 others. So it cannot say:

1. Where the slowest steady writes spend their time on the kernel's TCP, with each host's uplink capped from outside.
2. Whether changes that shorten a heal on one machine do so for a whole network, and what they cost its other phases.
3. Whether every check passes at 1.5 times the peak rate, and what happens at twice.

`quarter-network.json` is the smallest workload that keeps the largest space and each host's load. It needs a machine for each of its 88 community peers, since a cap applies to a machine.

## The runs

Each machine had three cores, and the devices shared 75. The round trip was 40 ms, and packets 1,500 bytes. The machines were virtual, and some had over half of their CPU withheld. **Each column is one run,** and the first three were on different machines.

    harborline-load run workloads/quarter-network.json --seed 5501 --hosts-apart --outside-links \
        --machines 'test%d' --count 163 --index 17 --start 1900000000 --summary summary.json.gz

The tool had 40 MiB for traces in place of 16, so that at the peak rate it kept every route. The five runs took 460 core-hours.

| Writes of up to 64 KiB: median; p90; p99, in ms | 0b53b3a3, in an earlier study | 531afd53 | 81fb317a | [58a0b0c8](quarter-network.txt) | The limit of p99 | Its target |
|---|---|---|---|---|---|---|
| Saved, before any fault | 99; ?; 262 | 104; 160; 347 | 100; 140; 257 | 96; 126; 195 | 96 | |
| Delivered, before any fault | 147; ?; 1,542 | 160; 440; 2,058 | 153; 305; 1,026 | 144; 270; **649** | About 200 | 400 |
| As a host is killed | 139; ?; 643 | 146; 330; 630 | 136; 273; 2,121 | 142; 265; 463 | | |
| As a crowd returns | 197; ?; 4,172 | | 191; 532; 1,424 | 219; 824; **1,687** | | 1,000 |
| In the heal | 548; ?; 41,551 | | 957; 7,284; 37,243 | 379; 2,588; **33,382** | | 2,000 |
| Over all steady time | 156; ?; 10,953 | | 158; 343; 2,319 | 152; 317; 1,006 | | |
| A device is current after the heal, s | 12; ?; 51 | 12; 34; 49 | 22; 37; 43 | 20; 36; **42** | About 40 | 30 |
| Checks that pass | 19 | | 19 | 19 | | |

**Every target is still missed.** The changes are in [the steady tail](steady-tail.md), [live first](live-first.md), [all hosts](all-hosts.md) and [past the limit](past-the-limit.md). These runs timed them only together.
They cost the median device 8 s more to be current after a heal, and a newcomer's p99 rose from 15 to 23 s. Backlogs now give way to new writes, on uplinks that are full.

The run of 531afd53 was spoilt by our mistake: the homes were on a disk of 8 GB, and it filled on a machine of devices. Its blank cells are those that this ruined.
It failed six checks, `nothing-after-revocation` among them once. The tool takes any revocation that returns a record for reported, even if the answer was "not yet on its disk", as eight were. We infer that this was one.

## Where the time goes at 58a0b0c8

Shares of the machines' cores are the median machine; the one at 90%; the busiest.

| | Steady, 0 to 90 s | The wave, 120 to 130 s | The partition, 160 to 205 s | The heal, 205 to 225 s |
|---|---|---|---|---|
| Machines have its writes, s after its end: half; 90%; the last | 0.2; 0.4; 0.5 | 0.6; 1.1; 1.8 | 0.2; 0.6; 1.2 | 29; 31; 32, from 215 s |
| Hosts: computing, % | 9; 11; 13 | 14; 17; 21 | 9; 13; 19 | 21; 26; 41 |
| Carrying packets and the rest | 20; 24; 25 | 29; 33; 36 | 16; 22; 28 | 35; 38; 41 |
| Withheld | 4; 16; 59 | 3; 16; 61 | 3; 15; 57 | 5; 12; 60 |
| Idle, with at most 1 for the disk | 65; 72; 77 | 51; 57; 63 | 67; 79; 84 | 38; 43; 47 |
| Sending, Mbit/s of 100 | 54; 63; 69 | 96; 100; 103 | 37; 53; 88 | 94; 98; 100 |
| Devices: idle, % | 65; 71; 74 | 35; 47; 58 | 61; 68; 76 | 32; 41; 47 |
| The slowest 2% of writes, ms: in a queue; to be asked for; on the last link | 97; 37; 391 | 354; 38; 735 | Not traced | 1,129; 30,854; 61 |

## What stands in the way

- **Steady.** Queues no longer matter much. Of the 685 writes over 400 ms, 480 spent longest between leaving their last sender and arriving. One machine of devices, of 75, was the last reader's in 136 of them, and 199 were made in the first 10 s. We have not separated lost packets from readers that wait for a core.
- **The wave** has the same longest leg, while every uplink is full and the devices' machines are busy. Its p99 includes 200 ms of signing, which is a wait for a core.
- **The heal's backlog** is bound by the uplinks, which are all full until the load ends. New writes take about 4.3 Gbit/s of the 6.2 that carry documents, so [the floor is about 40 s](all-hosts.md#on-a-quarter-of-the-network). Only sending less can meet 30.
- **New writes in the heal.** Their slowest waited to be asked for, which fits [a feed that falls 5 s behind and turns to listings](live-first.md#what-stands-in-the-way-of-2-s). Of the three largest spaces' 127 writes in the first 10 s, 125 took over a second. This is the next thing to mend: a write that its feed passes over should stay ahead of the partition's backlog.

One write counts as never before any fault, in all three runs. Its reader was removed and let in again while offline, and later once more. We infer that the tool dates the chunks that she kept by the second return.

## Past the peak rate

These are of 58a0b0c8 with `--builds-on latest`, on the same machines as its run above. The earlier study's had another seed.

| | [1.5 times](quarter-network-1.5.txt) | [Twice](quarter-network-2.txt) | Twice, at 0b53b3a3 |
|---|---|---|---|
| Hosts send before any fault, Mbit/s, median | 80 | 95 | 94 |
| Delivered before any fault, ms: median; p90; p99 | 173; 415; 2,588 | 201; 1,396; never | 201; ?; never |
| Writes that count as never delivered | 0.9% | 5.1% | 6.9% |
| Current after the heal, s: median; p99 | 42; 79 | 51; never | 33; never |
| `exact-holdings`, violations | 12 | 1,442 | 2,156 |
| `no-centre` | 48 | 1,055 | 1,469 |
| `nothing-lost` | 0 | 256, all late and none lost | 446, of unknown fate |
| `same-answers` | 0 | 0 | 47 |
| The other 15 checks | Pass | 11 pass. Four were not checked, since their drill timed out | No verdict |

**At 1.5 times two checks fail,** though the last change came only 64 s after the load. At twice the rate the backlog can leave in 60 s [only if 91% of every uplink carries needed bytes throughout](past-the-limit.md#the-arithmetic). The median uplink sent 86%, second copies included.

Four things showed there, and none has been traced. The first three may come from the new changes.

1. At twice the rate, four devices took 2, 3, 27 and 123 s to have the revocation of 30,000 grants in force. The earlier run's slowest took 0.25 s. `bounded-exposure` passed.
2. At twice the rate, 93 reads of a delivered version answered that it "builds on a version that was erased or lost". Nothing had been.
3. Authors failed to read their own write 13 times at 1.5 times, and 308 at twice, against 27 before. The chunks that it kept were not on the device.
4. A write answered "this peer has no space" 5 and 15 times.

One host's summary at twice the rate took 443 KB, against a share of 386. Only evidence may do that.

`real-links.json` has not been run with these changes.

## On fast links

`peak.json` ran for 20 s on 32 cores, with a round trip of 40 ms and homes in memory, at 531afd53 and e74c2bb3 in turn. All checks passed each time.

| | Before | After |
|---|---|---|
| p99 saved, ms | 62, 57, 55 | 67, 56, 58 |
| p99 delivered | 73, 67, 66 | 79, 68, 69 |
| Cores | 23.2, 23.0, 22.8 | 22.4, 22.9, 23.0 |

Delivery was 1 to 6 ms slower in each pair, which is about the runs' own spread.
