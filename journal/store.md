# The store: a segment log, with plain appends

## The problem

A write is saved once two peers have synced it, so the time of a small fsync is in the headline figure. A new member
takes in hundreds of megabytes at once. A host must restart over 1.5 million blobs, and the load tool runs 3,000 peers on one
machine, under a limit of 20,000 descriptors a process. A device that loses a group must get those bytes off its disk.

Entries never change, and the node keeps its own indexes in memory. It needs appends, reads by number, a replay and erasure.
It needs no ordered keys.

All figures are from one 32-core AMD EPYC virtual machine, with ext4 (no journal) on a virtual disk that other work shared.
Each is from a single run unless it is a range.

## Pebble against a log

`go -C experiments run ./storepebble -engine log|pebble|pebble-separated`. Pebble 2.1.7 had ascending keys, no compression,
and metas apart from bodies. It was not tuned beyond that and the memtable.

| | Segment log | Pebble | Pebble, values separated |
|---|---|---|---|
| 220 MB until durable, MB/s, three runs | 1,673 to 1,816 | 189 to 235 | 251 to 285 |
| CPU for that | 0.13 s | 3.46 s | 2.06 s |
| Bytes written for each byte | 1.0 | 3.4 | 2.0 |
| The same with a 64 MiB memtable, MB/s | | 399 to 436 | 373 to 432 |
| 6 KB commit, p50 / p99 | 0.29 / 0.51 ms | 0.25 / 0.73 ms | 0.25 / 0.54 ms |
| Slowest of 6,000 commits | 13.6 ms | 2.0 ms | 5.4 ms |
| Open and replay 400,000 entries of 4 KB, cold / warm | 0.21 / 0.09 s | 0.59 / 0.21 s | 0.39 / 0.16 s |
| The process's descriptors after that | 11 | 774 | 462 |
| Go heap for each entry | 24 B | 2 to 4 B | 1 B |
| Idle: resident memory, descriptors, goroutines | 5 KB, 2, 0 | 570 KB, 8, 38 | 570 KB, 8, 38 |

"Cold" evicts the files from the guest's page cache only. With 40 KB bodies (16 GB) the log reopened in 0.22 s. Filling it
ran at 374 MB/s, so the bulk rate above holds for bursts. `dd` with direct I/O wrote 220 MiB at 1.1 GB/s.

The log won. It is four to nine times faster in bulk, and 3,000 idle Pebble stores would take 24,000 descriptors and 1.7 GB.
It can also erase one entry in place, where an LSM tree has to compact. Pebble wins on the median commit, on the slowest one,
and on memory for each entry. The log's slowest commit is probably the one in 5,000 that seals a segment and writes its index
before it returns; that was not profiled. The real price is owning the recovery code, as the last section shows.

## How to make a small append durable

`go -C experiments run ./storesync` offers 6 KB appends to many logs. Some are synced at once, and the rest only flushed. Each
log is also synced in turn, which adds 1,000 syncs a second. The table gives p50 / p99 in ms of the prompt ones.

| Logs | Prompt / lazy, a second | Plain append | Into `fallocate`d space | Into zeroed space |
|---|---|---|---|---|
| 1,000 | 7,000 / 7,000 | 0.86 / 1.9 | 0.71 / 1.5 | 0.42 / 1.4 |
| 1,000 | 10,000 / 7,000 | 1.0 / 2.5 | 0.79 / 23 | 0.50 / 1.5 |
| 1,000 | 12,000 / 7,000 | 1.2 / 3.8 | 1.0 / 2.5 | 0.69 / 5.1 |
| 1,000 | 15,000 / 7,000 | 109 / 219 | 49 / 234 | 1.1 / 2.3 |
| 3,000 | 4,000 / 10,000 | 0.61 / 1.8 | 0.52 / 1.3 | 0.34 / 0.69 |
| 3,000 | 12,000 / 30,000 | 295 / 1,213 | 2.2 / 532 | 101 / 1,188 |
| 3,000 | 20,000 / 100,000 | 991 / 2,546 | 961 / 1,891 | 796 / 1,858 |
| In the first row: | requests for each sync | 3.5 | 3.2 | 2.8 |
| | MB/s written | 164 | 156 | 220 |

The rows with 3,000 logs began with nearly empty files (`-age 0`), which spares the zeroed column most of its zeroing at the lowest
rate. In those three rows the real store gave 0.62 / 4.1, 369 / 771 and 950 / 1,673. `fsync` and `fdatasync` did not differ.

The disk completed at most about 46,000 requests a second, and the limit is a cliff. Below it every way is far inside the 25 ms
that a saved write may take. Zeroing ahead carried 16,000 syncs a second where the others stopped after 13,000, but wrote a third
more, keeps up to 256 KiB for every idle store, and failed like the others under heavy lazy traffic. So the store appends
plainly. What counts is the number of syncs, which is up to the caller. If a measurement ever shows a peer just over the cliff,
zeroing ahead for the busiest stores is the thing to try, and the format already allows trailing zeros.
Later runs did show that, and the store now reserves its room: see [disk-tail.md](disk-tail.md).

The wrong guess was that a sync into zeroed space would cost two requests, the data and a flush. It cost nearly three, most
likely because this file system writes the inode even when only its time has changed. One with a journal was not measured, and
may favour zeroing more.

## Smaller choices

- **Erasure zeroes in place behind an intent.** A tombstone would leave the bytes, and compacting at every erasure would copy up
  to 32 MiB to remove 6 KB. The intent makes a set of entries go together, so no version outlives its parent.
- **A failed fsync is followed by a rewrite from the page cache**, checked against the checksums. Retrying the fsync alone can
  succeed with nothing stored. Keeping entries in memory until they are synced would hold seconds of traffic for every lazy store.
- **The durable mark is written after each sync, and not synced.** Without it, rot in the last batch could not be told from a torn
  write, and saved entries would vanish in silence. Syncing it would double the cost of a commit.
- **A read opens its file.** A whole 6 KB read takes 12 µs, and there is no cache of descriptors to bound.

## What failed

Four faults of the first version, each now covered by a test that fails without its fix:

| Fault | Found by |
|---|---|
| An index written between a failed erasure and its retry left some of the entries out, which erased them unrecorded | Random I/O errors |
| A compaction that was tried again could delete its own output along with the first attempt's | Reading the code |
| Recovery cleared an intent before its header was durable. A second crash then cut the log at the erased entry | Reading the code; 40 random histories had missed it |
| Recovery skipped its fsync when the file looked clean. After a kill between a truncation and its sync, the cut bytes could return | 200 random histories; 40 had missed it |

The third and fourth need two crashes in a row, each at one exact point. Full disks and failed fsyncs were tested only on the
simulated disk.

## Figures for 0.2.0

The filesystem had no journal, and other work shared the virtual disk.

| Measure | Result | Command |
|---|---|---|
| Append and sync 6 KB | p50 0.29 ms, p99 0.51 ms | A |
| 220 MB in 256 KiB entries, until durable | 1,670 to 1,820 MB/s | A |
| An idle store | 5 KB, 2 descriptors, no goroutine | A |
| Open and replay 400,000 entries (16 GB) | 0.22 s with the files evicted from the page cache; 24 bytes of memory an entry | B |
| Append and flush 6 KB | 9 µs, no allocation | C |
| Read 6 KB from the page cache | 12 µs | C |
| Erase five entries | 0.35 ms in the open segment; 9 ms across three sealed ones and the open one | D |

The disk took about 13,000 syncs a second across 1,000 logs with a p99 under 4 ms, and could not keep up with 16,000 (E).

    A  go -C experiments run ./storepebble -run idle,bulk,commit
    B  go -C experiments run ./storepebble -run reopen -body 40000
    C  go test -run '^$' -bench 'Append|Read' ./internal/sync/store
    D  go test -run '^$' -bench Erase -benchtime 50x ./internal/sync/store
    E  go -C experiments run ./storesync -modes fdatasync -logs 1000 -every 1s -lazy 7000 -prompt 12000

## The files of the log

| File | Holds |
|---|---|
| `*.log` | A segment of the log, of up to about 32 MiB |
| `*.idx` | The index of a full segment. It is safe to delete while the peer is stopped |
| `control`, `anchor-*` | The format, how far the log is durable, and marks by which a restored copy is recognised |
