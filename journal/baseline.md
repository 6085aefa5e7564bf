# The baseline

The tag `baseline` is commit e069707f4b2122d9572f4e0749317c8b60b5ff62: the first version that ran the main job
end to end, before any profiling. Later speed figures are compared with it, by running `cmd/harborline-bench`
on the two alternately. The current figures are in [../docs/performance.md](../docs/performance.md).

Both comparisons ran on a 32-core AMD EPYC virtual machine that ran nothing else, alternately, with seeds 1, 2 and 3.

## A few peers

One build of the benchmark drove both versions, each built without cgo:
`taskset -c 24-31 harborline-bench --binary BUILD --parts load,pair --seed N`.

| | baseline | afe3dcf | |
|---|---|---|---|
| 500 writes/s: p50 saved, ms | 6.42, 6.03, 5.83 | 5.33, 4.78, 4.82 | Better |
| p99 saved | 40.6, 26.6, 23.7 | 22.4, 17.2, 18.2 | Better |
| p99 delivered | 38.7, 26.6, 22.8 | 21.4, 17.3, 16.4 | Better |
| One edit: p50, ms | 2.08, 1.94, 2.43 | 1.94, 1.96, 1.99 | The same |
| p99 | 3.52, 3.39, 3.70 | 2.82, 2.75, 2.75 | Better here; on a busy machine there was no difference |
| Cold sync, blobs/s | 24,491, 34,521, 48,416 | 25,615, 51,173, 56,531 | The ranges overlap, so no gain is shown |
| Unchanged reconnect, bytes | 4,989, 5,043, 5,043 | 5,043, 5,021, 5,043 | The same |
| Idle after the sync, MB | 58.8, 35.0, 34.2 | 29.3, 29.3, 29.4 | Better |
| Idle after a restart, MB | 22.3, 22.1, 21.7 | 28.4, 28.7, 28.3 | Worse: the executable now holds the web app and publishing |

## peak.json

`harborline-load run workloads/peak.json --duration 20s --seed N`, at 0 ms.

| | baseline | 917944a |
|---|---|---|
| p99 saved, ms | 102, 65.2, 14.4 | 31.5, 10.2, 10.0 |
| The disk's p99 fsync, ms | 64.5, 31.5, 12.7 | 30.0, 5.15, 5.00 |
| p99 delivered, ms | 17.0, 11.4, 10.5 | 8.82, 8.73, 8.65 |
| Cores | 21.2, 20.8, 20.8 | 16.7, 17.1, 16.9 |

Delivery and CPU improved by more than the runs vary. Saved follows the disk, and its ranges overlap. These short runs flatter it:
two of three met the 25 ms target, and none of three later runs of the full 60 s did.

## After the work on speed

These alternated too, on an otherwise idle machine with 32 Zen 3 cores. The few peers, as above:

| | baseline | d3f02bc | |
|---|---|---|---|
| 500 writes/s: p50 saved, ms | 5.52, 5.58, 5.37 | 3.39, 3.30, 3.03 | Better |
| p99 saved | 27.6, 23.0, 20.7 | 13.8, 13.7, 10.6 | Better |
| p99 delivered | 27.0, 21.3, 19.1 | 13.9, 14.2, 10.6 | Better |
| One edit: p50, ms | 1.75, 1.54, 1.74 | 1.75, 1.69, 2.12 | No better |
| p99 | 2.85, 2.50, 2.77 | 2.59, 2.44, 3.15 | No better |
| Cold sync, blobs/s | 24,523, 53,236, 47,084 | 35,217, 60,921, 49,457 | The ranges overlap |
| Idle after the sync, MB | 52.6, 36.1, 35.5 | 28.0, 28.2, 28.2 | Better |
| Idle after a restart, MB | 22.3, 22.4, 22.1 | 26.5, 27.1, 26.8 | Worse |

peak.json for its full 60 s, seeds 41, 42, 43, against the release that the work began from. All checks passed.

| p99 in ms | f0d5fe9 | d01c242 | |
|---|---|---|---|
| 0 ms: saved | 50.8, 149, 11.5 | 13.0, 18.2, 9.3 | Better in each pair, but the ranges overlap |
| The disk's fsync | 24.3, 94.2, 5.5 | 13.3, 12.6, 5.1 | |
| Delivered | 11.2, 31.8, 9.7 | 8.3, 9.8, 8.7 | Likewise |
| Cores | 18.8, 18.9, 17.6 | 15.6, 15.8, 16.0 | Better |
| 40 ms: saved | 121, 59.0, 93.2 | 53.9, 115, 59.0 | It follows the disk, and one run is worse |
| The disk's fsync | 51.3, 8.7, 37.7 | 16.7, 61.4, 5.7 | |
| Delivered | 72.0, 72.0, 71.3 | 64.5, 53.9, 51.8 | Better |
| First document, for the devices that return at the end | 2,274, 2,319, 2,229 | 1,621, 1,654, 1,773 | Better, and still over 1 s |

The manual's figures are from Zen 5 cores, where f0d5fe9 itself saved in 6.2 ms and delivered in 3.9 at 0 ms (one run). So most of the difference between
this manual and the last is the machine, and only these tables show what the code gained. Syncthing's edit also went from 22 ms to 6 on that machine.

## A comparison that was wrong

To save time, Syncthing's edits were first sent 50 ms apart, and took 195 ms each. At 100 ms apart they took 141. Pause and latency
add up to about 250 ms both times, so those runs timed its batching of changes, and would have made Harborline look 70 times faster.
They were discarded. With 300 ms between edits it takes 17 to 18 ms, and the target of a tenth is missed.

## On loopback, version 0.2.0

What follows is from commit b1730f9, built with Go 1.26, on an otherwise idle Linux virtual machine with 32 AMD EPYC (Zen 5) cores, 125 GiB
and one ext4 disk. Runs are in seed order. On Zen 3 cores peak.json took half as much CPU again, missed the target for `saved` in one run of six, and the final wave's first document in all.
The [journal](baseline.md) has those runs, which compare 0.2.0 with earlier versions on the same machine.

## Whole networks

All peers share the machine's cores and its disk. [Load testing](../docs/load.md) defines the workloads, figures and
targets. All 17 checks passed in every run in the tables.

    go build ./cmd/harborline-load
    ./harborline-load run workloads/peak.json --seed 1 --rtt 40ms

The backlog of a catch-up is what the workload wrote while the device was away. Links have 1 MiB in flight and no other limit, which is 200 Mbit/s at 40 ms.

### peak.json

3,024 peers, 4,000 blobs and 80 authority changes a second, for 60 s. Seeds 1, 2, 3.

| | Target at 0 / 40 ms | 0 ms | 40 ms |
|---|---|---|---|
| Saved, p50 | | 1.9; 2.1; 2.0 | 42.9; 43.3; 43.3 |
| Saved | 25 / 65 | 5.5; 7.4; 6.5 | 50.8; 47.4; 50.8 |
| Delivered, p50 | | 1.7; 1.8; 1.8 | 42.9; 42.9; 42.9 |
| Delivered | 50 / 130 | 3.4; 3.7; 3.6 | 45.5; 45.5; 47.9 |
| The disk's own fsync | | 3.9; 1.4; 3.0 | 8.2; 3.6; 8.6 |
| Reconnect: first document | 1,000 | 15.9; 14.9; 15.7 | 340; 343; 343 |
| Reconnect: fully current | 10,000 | 97; 105; 105 | 379; 375; 372 |
| Grant: first document | 1,000 | 23.6; 28.8; 29.7 | 482; 472; 477 |
| Grant: fully current | 10,000 | 29.4; 36.6; 34.1 | 486; 477; 482 |
| About 780 devices return at the end: first document | 1,000 | 710; 875; 618 | 910; 957; 858 |
| Convergence | 10,000 | 1,809; 2,038; 1,670 | 2,100; 2,121; 1,958 |
| Cores used | | 10.4; 11.3; 11.1 | 12.0; 13.0; 12.9 |

Every target is met. At 40 ms the network alone takes 40 ms to save and 40 to deliver. Catching up took at most 0.79 of the bytes allowed.
The 24 hosts used 2.6 GB together, and the devices about 7 GB.

### Headroom

peak.json with only `writes.blobs_per_s` raised, at 0 ms, for the full 60 s. The targets are 25 ms saved and 50 ms delivered.

| Blobs a second | Saved, p50 | Saved, p99 | Delivered, p99 | The disk's fsync, p99 | Cores |
|---|---|---|---|---|---|
| 8,000 | 2.3; 2.1; 2.1 | 22.7; 13.4; 10.9 | 5.6; 5.4; 5.1 | 13.4; 19.2; 6.9 | 16.8; 16.1; 16.0 |
| 12,000 | 2.9; 2.4; 2.4 | **43.3**; **27.7**; **28.5** | 12.4; 8.6; 8.8 | 30; 17.9; 15.4 | 21.5; 20.3; 20.1 |
| 16,000 | 3.6 | **102** | 20.1 | 77.9 | 23.5 |

**Headroom is twice the planned peak rate, and the target is three times.** Delivery still meets its target at four times. Saving waits for the one disk that all 3,024 peers
share: about every 30 s it is slow for 3 s, and at three times the rate it is too busy to [ride that out](disk-tail.md).

On 100 machines with a disk each, one run at three times the rate saved in 22.7 ms and delivered in **96**. Four in five late writes were late on one machine only.
The worst machines had spells in which all their traffic was up to 0.4 s late, while their processes ran on time. Nothing slows a writer down, so [far past the limit](overload.md) a backlog can take over 60 s to clear.

### storm.json

810 peers for 75 s. Seeds 3, 13, 23.

| | Target at 0 / 40 ms | 0 ms | 40 ms |
|---|---|---|---|
| Steady: saved | 25 / 65 | 5.1; 5.9; 5.0 | 45.5; 46; 45.5 |
| Steady: delivered | 50 / 130 | 5.5; 6.1; 5.6 | 65.8; 65.8; 66.5 |
| Import: saved | 250 / 290 | 31.5; 22.7; 69.9 | 51.8; 60.2; 63.2 |
| Import: delivered | 1,000 / 1,080 | 152; 153; 7.9 | 64.5; 168; 47.4 |
| Burst: saved | 250 / 290 | 3.9; 4.9; 4.4 | 45.1; 45.1; 45.1 |
| Burst: delivered | 1,000 / 1,080 | 4.3; 4.9; 5.0 | 65.2; 65.2; 64.5 |
| Reconnect wave: saved | 250 / 290 | 93.2; 90.5; 67.8 | 182; 146; 83.6 |
| Reconnect wave: delivered | 1,000 / 1,080 | 142; 115; 93.2 | 209; 207; 101 |
| Host killed: saved | 1,000 | 5.0; 4.6; 4.3 | 45.1; 45.1; 45.5 |
| Host killed: delivered | 2,000 | 4.1; 5.0; 85.2 | 65.8; 59.6; 63.9 |
| Host frozen: saved | 1,000 | 103; 104; 104 | 144; 146; 144 |
| Host frozen: delivered | 2,000 | 849; 496; 506 | 866; 565; 776 |
| Host wiped: saved | 1,000 | 13.3; 7.9; 7.8 | 46.5; 49.8; 57.8 |
| Host wiped: delivered | 2,000 | 6.4; 6.6; 6.2 | 64.5; 65.8; 65.8 |
| Reconnect: first document | 1,000 | 287; 197; 191 | 543; 565; 463 |
| Reconnect: fully current | 10,000 | 1,227; 858; 724 | 2,018; 1,670; 1,468 |
| Grant: first document | 1,000 | 317; 314; 311 | 599; 624; 599 |
| Grant: fully current | 10,000 | 361; 317; 311 | 599; 662; 599 |
| Convergence | 10,000 | 1,100; 1,089; 1,122 | 1,637; 2,207; 1,439 |

Every target is met. Catching up took at most 0.83 of the bytes allowed.

### split.json

701 peers, and 30,000 grants cut during a partition. Seeds 4, 14, 24.

| | Target at 0 / 40 ms | 0 ms | 40 ms |
|---|---|---|---|
| Steady: saved | 25 / 65 | 4.9; 5.6; 5.9 | 45.1; 46.5; 46.5 |
| Steady: delivered | 50 / 130 | 5.9; 6.0; 6.7 | 66.5; 67.1; 66.5 |
| In the partition: saved | | 290; 104; 910 | 486; 242; 1,122 |
| In the partition: delivered | | 2,163; 3,594; 3,453 | 2,207; 3,970; 3,815 |
| The cut is in force on all in reach | 1,000 | 49.8; 41.6; 42.5 | 82.7; 79.5; 84.4 |
| Convergence | 10,000 | 1,512; 1,342; 1,558 | 4,701; 1,512; 1,791 |
| Reconnect: first document | 1,000 | 636; 185; 268 | **1,637**; 407; 427 |
| Reconnect: fully current | 10,000 | 669; 532; 387 | 1,637; 1,383; 521 |
| Reconnect: share of the bytes allowed | 1 | **1.01**; **1.55**; 0.94 | 0.92; **12.9**; **1.27** |
| The same for those that return at the end | 1 | **1.17**; 0.89; **1.56** | **1.83**; **2.08**; **1.44** |
| Grant: first document | 1,000 | 593; 191; 279 | 800; 501; 816 |
| Grant: fully current | 10,000 | 593; 213; 279 | 884; 710; 816 |
| Grant: share of the bytes allowed | 1 | 0.88; 0.79; 0.79 | 0.96; 0.91; 0.84 |

A reconnect's p99 is here the worst of about 100. In a repeat of seed 14 at 40 ms, three devices were over the allowance, each by 2.0 to 2.4 MB.
Why is not known, and the one late first document was not traced.

Inside the partition, which has no target, a new member's first document took 1.1 to 3.6 s at the median and 30 s at p99, which is until the healing.
One to three of about 500 never got one.

## A few peers

Build as a release is built, since a cgo build idles about 1 MB higher. `B` stands for the last line.

    CGO_ENABLED=0 go build -trimpath -ldflags='-s -w' -o hl ./cmd/harborline
    go build ./cmd/harborline-bench
    taskset -c 24-31 ./harborline-bench --binary ./hl

### Against Syncthing and rsync

`B --parts pair,rsync --seed N`, seeds 1, 2, 3. The data is 20,000 random blobs of mean 11 KB,
30 to a document. Harborline's pass through a host, with three hosts on the same eight cores.

| | Target | Harborline | Syncthing 1.30, tuned | rsync, one final sync |
|---|---|---|---|---|
| One edit, p50 ms | | 1.21; 0.97; 1.08 | 4.2; 5.5; 4.9 | |
| One edit, p99 ms | A tenth of Syncthing's | **1.80; 1.39; 1.47** | 5.6; 6.6; 5.8 | |
| The same, if Syncthing must notice the change itself | | | 44.7; 45.4; 46.2 | |
| Cold sync, blobs/s | 10 times Syncthing's; aim for twice rsync's | 102,487; 97,423; 95,757 | 1,921; 1,860; 1,835 | 17,640; 17,502; 17,384 |
| MB at rest afterwards | 30, and half of Syncthing's | 28.3; 28.0; 28.2 | 88.3; 104.9; 83.3 | |
| Unchanged reconnect, bytes | 8,000 | 5,021; 5,043; 4,999 | 3,286; 3,232; 3,231 | |

Syncthing is conda-forge's build, run straight afterwards on the same cores, with fsync on, no compression, eight copiers and
hashers, and no pull delay. It gets 100 edits, each followed by a request to scan, and 30 s of rest. Harborline gets 500 edits and 5 s.
The script that drives Syncthing is not in this repository.

Cold sync is 52 times as fast as Syncthing's, and 5.5 times rsync's, which does not encrypt. **An edit takes a third to a fifth of Syncthing's
best time, not a tenth.** No one step dominates: it crosses the host, which Syncthing's does not, and six process wake-ups
([profile](single-peer-speed.md#wrong-guesses)).

Of the idle memory, 8.6 MB is anonymous and the rest is the mapped executable. With `--per-document 1`, cold sync is 29,343; 31,617; 31,298 blobs/s,
and memory at rest is **40.0; 69.5; 40.0 MB**, or 38 after a restart.

### One core of a host

`taskset -c 24-30 ./harborline-bench --binary ./hl --parts relay --host-cpu 31 --duration 4s` offers the target, 40,000
deliveries of 11 KB blobs a second. The readers run on the other seven cores and write to the same disk.

| Blobs in a write, readers | Deliveries a second | For each CPU-second of the host | p99, ms |
|---|---|---|---|
| 4, 8 | **36,430**; 39,998; 39,994 | 90,395; 92,486; 86,957 | 696; 68; 42 |
| 4, 8, `--deliveries 70000` | 47,085 | 87,774 | 2,047 |
| 1, 8, `--per-version 1` | 39,997 | 52,288 | 68 |
| 1, 30, also `--fan-out 30` | 40,002 | 66,386 | 237 |
| 4, 2, `--fan-out 2` | **38,614** | 48,780 | 173 |

By CPU time every shape meets the target. In the runs that fell behind, the host's core was not fully used.

### Reconnecting with nothing missing

`B --parts reconnect`, three hosts.

| Held | Target, bytes | All bytes of a restart, with TLS | Round trips after the handshake |
|---|---|---|---|
| 200 blobs | 8,000 | 5,043 | 1.05 |
| 20,000 blobs | 8,000 | 5,021 | 1.04 |
| 500 spaces, as a writer | 64,000 | 46,845 | 1.06 |

The link to a second home peer adds 1.6 KB about 2 s later, and each further host a handshake of 1.3 KB or more. An owner of 500 spaces talks to
three hosts for each, which comes to about **105 KB** by arithmetic; that was not measured.

### A full host

`B --parts host --idle 3s --host-blobs N --per-version N`, one run each. It has 2,000 idle connections,
100 spaces, 64-byte blobs and a warm page cache. The targets, at 1.5 million blobs, are 512 MB and 5 s.

| Blobs | To a version | MB with all connected | Peak MB, verifying all | From SIGKILL until a new device has read, s | Until all are in sync, s |
|---|---|---|---|---|---|
| 1.5 million | 4 | 295 | 337 | 0.5 | 2.0 |
| 1.5 million | 30 | 168 | 188 | 1.1 | 1.2 |
| 15 million | 4 | 1,806 | 2,155 | 4.5 | 6.4 |
| 15 million | 30 | 487 | 513 | 0.7 | 2.3 |

These were measured before there was [an archive](../docs/reference/store.md#the-archive). They grow by about 450 bytes and 1.3 µs for each version that is in memory, and [little for an archived one](earlier-figures.md#long-histories).

### Edits beside an import

`B --parts import --import-mb N`: 100 edits a second, while one reader is frozen.

| File | On all hosts and running readers | Edits saved, p50 / p99 | Delivered, p50 / p99 | Largest peer's peak memory |
|---|---|---|---|---|
| 200 MB | 0.8 s | 10 / 39 ms | 5 / 25 ms | 82 MB |
| 2 GB | 8.3 s | 60 / 164 ms | 9 / 100 ms | 117 MB |

### Each interface

`B --parts ops`; it needs 13 GB of disk. Medians in ms, of nine calls, or three for long lists and 10 MB, or
one for 1 GB. Writes wait until saved. Starting a process costs curl about 6 ms and the CLI about 7.

| Operation | Go client | curl | CLI |
|---|---|---|---|
| put / get 1 KB | 2.6 / 0.14 | 7.1 / 6.5 | 8.2 / 6.9 |
| The same among 20,000 documents | 1.4 / 0.13 | 7.9 / 6.5 | 8.4 / 7.3 |
| The same on 10,000 versions | 1.4 / 0.14 | 7.6 / 6.6 | 8.0 / 6.8 |
| put / get 10 MB | 31 / 4.4 | 35 / 52 | 35 / 19 |
| put / get 1 GB | 1,886 / 327 | 2,299 / 1,015 | 3,141 / 795 |
| ls of 27 / of 20,000 | 0.2 / 57 | 6.4 / 76 | 7.0 / 147 |
| ls of one folder among 20,000 | 1.0 | 8.5 | 9.2 |
| log of 1 / of 10,000 | 0.2 / 49 | 7.1 / 81 | 7.1 / 114 |
| grant / can / revoke | 2.9 / 0.2 / 2.6 | 9.7 / 6.2 / 8.0 | 9.9 / 7.1 / 8.8 |
| The same among 20,000 documents | 3.7 / 0.3 / 2.9 | 10 / 6.9 / 8.2 | 11 / 7.4 / 8.2 |
| Import of 20,000 documents | 1,808 | | |
