# The path of a write on a device

## The problem

A delivery cost a device 8 times its floor. An edit among 20 devices took 2.2 times as long as through NATS, and 1.6 times as long as through Syncthing from folder to folder.

The profiles of devices, before any change here, with the homes in memory:

| Share | `peak-sixth.json` at 0.3 | `hot-fifty.json` at 0.5 |
|---|---|---|
| Checking signatures | 13% | 33% |
| The event stream, without the signatures of public versions; its reader in the load tool | 7%; 6% | 11%; 7% |
| Storing an item | 5% | 8% |
| The device's own writes | 5% | 6% |
| Telling the vault and the jobs | 4% | 5% |
| Go's scheduler; its collector | 9%; 5% | 2%; 5% |

So at the peak nothing but signatures stands out. The rest is links, ticks, dials and waking up.

## Each step by itself

These are single runs on a busy machine, but for the counts, which are exact.

| Step | Before | After | Its cost |
|---|---|---|---|
| [Expanded keys for regular signers](signatures.md): a check, µs | 119 | 57 | Up to 1.3 MB a process |
| One question to the node about all of a document's heads: holds of the lock for a delivery, in `hot-document` of costs.txt | 194 | 67 | |
| An edit's chunks get DEFLATE: compressing; expanding 2.2 KB of prose, ms | 5 or more; 0.07 to 0.10 | 0.08; 0.02 | 110 to 165 bytes a chunk |
| A folder reads long histories at its start: the first save with 2,000 versions, ms | 2,116; 2,230 | 48; 49 | That reading, at each start, for up to four documents |
| Patterns are compiled at first use: CPU ms of `harborline version` | 42; 55 | 29; 32 | |

Three more were not timed by themselves. Two texts are compared only between the words that both start and end with, which had been 6% of a folder's delivery.
A download is decrypted once and not twice, which had been 5%. The folder and the store are synced at the same time.

## Together

A quiet AMD EPYC with 32 cores ran e1d391ae and the new code in turn, three times each. The new code lacked the one question about heads, and still kept versions open, which was [dropped](#what-was-tried-or-weighed-and-left). The loads ran for 16 s with a round trip of 40 ms and their homes in memory, and passed every check.
Each system of the edits had four cores, and the ratios are of medians. The other systems' figures are from the same runs.

| | e1d391ae | New |
|---|---|---|
| `hot-fifty.json` at 0.6: devices' µs a delivery | 498, 530, 481 | 478, 462, 431 |
| `peak-sixth.json` at 0.5: the same | 1,497, 1,546, 1,380 | 1,452, 1,417, 1,345 |
| The same: devices' MB | 1,285, 1,235, 1,221 | 1,205, 1,205, 1,302 |
| An edit through the API, between 2 devices: median ms | 4.9, 5.7, 4.9 | 3.0, 2.9, 2.7 |
| Among 20 | 9.6, 9.9, 9.0 | 6.9, 6.6, 6.8 |
| NATS 2.15.0, among 20 | 5.1, 5.4, 4.8 | 5.1, 5.1, 5.0 |
| Over NATS; the target is 1 | 1.9 | **1.3** |
| From folder to folder, among 20 | 79, 79, 74 | 66, 66, 65 |
| Syncthing 1.30 around a hub, tuned | 51, 46, 38 | 61, 47, 40 |
| Over Syncthing; the target is 0.5 | 1.7 | **1.4** |
| `harborline version`, ms | 25, 32, 28 | 27, 19, 23 |

The gain at the peak is within the noise, and that in the hot space is 7%. Half of the signatures' share would be 16%. We did not find where the rest went.
The load tool's devices share one cache of expanded keys in each process, and the peers of the edits do not.

## What now limits each miss

| Target | What is in the way |
|---|---|
| 3 times the floor at the peak | A device there gets four deliveries a second. All the steps in the table above are under half of its profile, so the target needs fewer wake-ups between deliveries |
| NATS's median | 19 processes on four cores each check, store and decrypt, at 1.3 ms of CPU a delivery. NATS's readers are sockets in one driver, and do none of that |
| Half of Syncthing's edit | That is 23 ms, and a save is read only after 25 ms of stillness. A delivery then takes 9 ms of CPU, as Syncthing's does |
| 1 GB as quickly as Syncthing | Five peers store it, against two. Of 39 CPU-seconds, SHA-256 is 17%, AES 8%, copying 8%, clearing memory 3% and cutting 3%. Nothing was changed |
| The first version's memory | In `long-tail.json` at 0.06, a device has 1.1 MB of live heap, in which nothing is over 6%, and 0.35 MB of stacks for some 35 goroutines. Nothing was changed |
| `cp` as quick as at 1246fbb | It takes 3.1 times as long as a `put` of the same files. Each original is settled and passes the door twice, on one core, and then gets a link. Nothing was changed |
| A command's start | Libraries' initialisers, above all those of excelize, tablewriter and bluemonday, allocate over 4 MB and so start a collection |

Publishing was left alone. Three hundreds in a row took 10.8, 10.8 and 11.7 s, and 4.4, 5.7 and 5.3 s of the device's CPU. More were not tried.

## What was tried or weighed, and left

| Option | Why not |
|---|---|
| Keeping the last 16 versions open for 20 ms (`experiments/devicepath/versions-stay-open.patch`) | `cp` of 6,000 documents went from 10.1 to 8.3 s, and the versions opened for a delivery at the peak from 2.06 to 1.71. But whether a failing disk was noticed then went by the clock, and a test of failed reads failed. They should stay open for one request |
| Brotli at level 5 to 9 for an edit | 20 to 60 bytes smaller than DEFLATE, four times as slow to write and three times to read |
| DEFLATE at level 5 for imports, where it is 45% of the author's CPU | About 1.7 times as quick and 2% larger. Every host and reader would pay for those bytes |
| Reading a closed file at once, without the 25 ms | A script that writes a file in several steps would send a part of it, which colleagues' merges take for words that were cut |
| Storing what a folder knows of a history | It has a hash of each word, so every erasure would have to reach it, also while the folder is away. Reading ahead stores nothing. But a first save to any other long document still reads its history |

One wrong guess: 9% of an edit's profile was in `Gosched`, under the runtime's sweeper. It came in bursts on a machine with a load of 60, and we take it for the sweeper waiting on a thread that had no core.
