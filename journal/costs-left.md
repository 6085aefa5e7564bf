# What a delivery still costs

## The question

Delivery was rebuilt to bring its cost near the floor, and to beat the first version, e069707. The two had not run side by side since. This page has that run, and what limits each target that is missed.

Unless it says otherwise, each run had a quiet AMD EPYC virtual machine with 32 cores to itself. The loads had a round trip of 40 ms and their homes in memory, so fsync was free. Each version ran its own load tool, whose work is counted in.

    harborline-load run long-tail.json --rtt 40ms --data /dev/shm/homes

`long-tail.json` is `workloads/peak.json` spread over 7,500 spaces, 30 community peers and 3,600 devices, with twice the writes from 40 to 50 s. `peak-sixth.json` has 20 community peers and 450 devices, at 15% of the peak's rates.

## Beside the first version

A pair is community peers + devices. Each row is one run. The second run of `long-tail.json` and those at twice the rate have [the changes below](#what-each-change-gains). The others are of 787a75fb.

| | Cores | GB | p99 saved, ms: steady; burst | p99 delivered | Checks |
|---|---|---|---|---|---|
| `long-tail.json`, e069707 | 10.7 + 11.3 | 4.6 + 8.1 | 52; 65 | 52; 80 | All 17 pass |
| Now | 14.0 + 11.2 | 12.2 + 11.4 | 77; 168 | 87; 185 | Unfinished at our limit of 300 s |
| Again | 14.3 + 11.5 | 11.5 + 11.1 | 73; 149 | 85; 152 | All 19 pass |
| 30 s at twice the rate, e069707 | 26 in all | 11.4 in all | No report | No report | Not run |
| Now | 16.4 + 13.8 | 11.3 + 10.9 | 173 | 205 | Not run |
| All 60 s at twice the rate, now | 15.8 + 15.0 | 12.6 + 14.1 | 203 before the burst; 29,625 | 279 before the burst; 53,819 | All 19 pass |
| 30 s of `peak.json`, e069707 | 9.0 + 12.2 | 2.7 + 7.9 | 50 | 54 | All 17 pass |
| Now | 11.0 + 11.9 | 5.0 + 10.2 | 57 | 69 | All 19 pass |
| 50 s of `hot-space.json`, e069707 | 2.6 + 13.8 | 0.8 + 4.0 | 51; 89 | 71; 123 | `no-metadata` fails once |
| Now | 3.3 + 14.9 | 0.9 + 7.5 | 140; 150 | 235; 290 | All 19 pass |

0.7.0 filled the machine on `long-tail.json` and fell behind. This version keeps up. At twice the rate it does so until the burst, which is four times the peak. The machine is then full, some writes fail, and it takes 43 s to converge after the load. The first version was not run through that burst.
At the usual rate it took 13 s to converge after the load, against a target of 10 and the first version's 7.
In the hot space, steady time includes the 5 s after the burst. Before the burst, p99 delivered was 71 ms. With a host killed it was 213, against the first version's 193.

## Each target

| Measure | 0.7.0 | Now | Target | What limits it |
|---|---|---|---|---|
| `peak-sixth.json`: CPU over the floor of 165 and 188 µs, hosts; devices | 9; 8 | **6.6; 7.5** | 3; 3 | No one step: see the profile below. The old figures leave out the tool's share, and the new ones do not |
| The same: hosts' messages for a delivery | 6.5 | **4.3**, of the twelve commonest kinds | 2.5 | Items, records, votes and their checks are 2.2. Receipts with their dates and questions are 0.9, beats and pings 0.8, and hints 0.35. [Each serves a promise](heartbeats.md#what-was-missed-and-why) |
| `long-tail.json` over e069707: CPU; memory; steady p99 | 1.3; 2.1; behind | **1.17; 1.8; 1.6** | 0.5; 1; 1 | Devices' CPU is level. Hosts take 1.3 times the CPU and 2.5 times the memory, and a space has five of them. The machine is 80% busy, which we take to be the tail |
| `peak.json`: the same | | **1.08; 1.4; 1.3** | 0.5; 1; 1 | The same |
| `hot-space.json`: the same, with the burst's p99 | | **1.11; 1.7; 2.4** | 0.5; 1; 1 | At half the size, signatures are 21% of a device's CPU. A fifth of its heap is frames and manifests, and a quarter is the index |
| `long-tail.json` at twice the rate: p99 | Not reached | **205 and 279 ms before the burst, and 54 s in it** | 130 ms | The peers use 30 of the 32 cores before the burst. Every check passes |
| An edit among 20, over NATS: median; the servers' CPU | 2.2; 0.75 | **1.2; 0.53** | 1; 0.4 | Twenty devices share four cores, and each checks, stores and decrypts. A delivery takes 1.1 ms of CPU in all |
| The same from folder to folder, over Syncthing | 1.6 | **1.5** | 0.5 | The target is 20 ms, and a save is read only after 25 ms of stillness |
| 1 GB, import and sync, over Syncthing | 2.4 | **1.9** | 1 | The import stores it on three hosts, and takes 5.4 s against a scan's 1.6. The sync alone is at 1.1 |
| An idle device: KB an hour; wake-ups a second | 1,000; 29 | **830; 14.5** | 100; 3 | [A heartbeat from each primary](heartbeats.md#what-was-missed-and-why), and [the node's tick](wake-ups.md#an-idle-device). Syncthing has 21 and 14.7 |
| A command's start, ms | 35 | 20 | None | Libraries' initialisers |

The rows beside other systems are medians of three runs, on loopback and a disk, with Syncthing 1.30 tuned around a hub and NATS JetStream 2.15 with three replicas. Each run had four cores, or eight for all idle ones, but the runs of edits and idling shared the disk.
The edits took 6.0 ms (5.9 to 6.1) against 5.0 (4.6 to 5.1), and 59 (57 to 60) against 40 (40 to 43). The gigabyte took 8.3 s (8.0 to 11.5) against 4.2 (4.1 to 4.3). Idling was counted for 80 s.
The column for 0.7.0 is from another machine, which was busy.

Not measured again: a folder's first save, `cp`, publishing and the phone app's download. [The path on a device](device-path.md) has the first three.

## Where it goes

These profiles are of `long-tail.json` at a fifth, on eight cores of a busy machine, with 6 and with 20 community peers.

| Share of CPU | Hosts | Devices |
|---|---|---|
| Checking signatures | 6 to 9% | 8% |
| Go's scheduler; its collector | 9 to 10%; 8 to 9% | 11%; 9% |
| The tool's delay line, with the socket writes | 7 to 8% | |
| The tool's questions about status | 7% | 1% |
| The tool's reading of events, with the stream | | 10% |
| Handling messages, under the lock | 12 to 13% | 6% |
| Choosing what to send | 8% | |
| Ticks | 5 to 9% | 3% |
| Handshakes | 5 to 6% | 3% |

No step is over 13%, so only fewer packets, timers and connections can halve the whole.
Of a host's live heap, channels were 7 to 8%, their comparisons 6 to 8%, spaces 5 to 6%, records' bytes 4 to 5% and TLS's read buffers 4 to 5%. Nothing else was over 4%.
The tool's peers collect at Go's default pace, so they take about twice their live heap. The program allows a large host only half as much garbage.

**The node's lock in a heal** was profiled on 12 community peers of two cores, in `real-links.json` at a tenth. They used 0.56 cores each, a third of it under the lock. But their threads waited for a core 54% of the time, so holders were probably preempted.
Of 23 s under the lock, choosing what to send took 9, handling messages 7 and ticks 7. Nothing within those took over 4. The uplink's scheduler and a link's choice of channel scan all who wait, at 1.2 and 1.1 s, and dated receipts are signed under the lock, at 0.5 s. None of this was changed.

## What each change gains

7db806dc and the new code ran in turn, three times each. The load is 25 s of a third of `long-tail.json`, with 20 community peers and no checks.

| Change | Measure | Before | After |
|---|---|---|---|
| No collection while libraries initialise (`base/headroom`) | `harborline version`, median ms of 200 | 26.1; 26.2; 23.6 | 22.2; 20.0; 20.1 |
| | Its CPU, ms | 40; 40; 37 | 28; 24; 25 |
| A comparison's findings exist only while it runs: 88 bytes for each set of each channel, in place of 352 | Hosts' MB | 3,982; 3,928; 3,939 | 3,772; 3,725; 3,713 |
| | Devices' MB | 4,338; 4,213; 4,158 | 4,085; 4,049; 4,093 |
| Renewals, clocks and events allocate less | Allocations in a quiet peer's minute; for a delivery at the peak | 2,187; 226 | 1,850; 214 |
| The last two together | Hosts' cores | 5.12; 5.20; 4.81 | 5.08; 4.75; 5.05 |

The last two were timed only together, and no gain in CPU is shown. Every other count in `sim/testdata/costs.txt` stayed the same.
A test that no collection comes before `main` failed under the race detector, and was dropped. `GODEBUG=gctrace=1 harborline version` shows it: it prints no collection.

## What was left

| Option | Why |
|---|---|
| One processor while the load is low | [It saves hosts 12 to 20%](wake-ups.md), but one slow request would then hold up every delivery until the cores came back. Not built |
| [Versions that stay open for 20 ms](../experiments/devicepath/versions-stay-open.patch) | Whether a failing disk is noticed would go by the clock. Opening versions is 2% of a device's CPU here, so only `cp` would gain. Not timed again |
| [A core that backlogs leave free](../experiments/devicepath/backlog-cores.patch) | Its one run was worse. Not timed again |
| The other 20 ms of a command's start | They are mostly libraries' initialisers, which only a second program or forks of those libraries would avoid |
