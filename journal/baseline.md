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
