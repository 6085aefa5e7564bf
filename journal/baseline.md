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

## A comparison that was wrong

To save time, Syncthing's edits were first sent 50 ms apart, and took 195 ms each. At 100 ms apart they took 141. Pause and latency
add up to about 250 ms both times, so those runs timed its batching of changes, and would have made Harborline look 70 times faster.
They were discarded. With 300 ms between edits it takes 17 to 18 ms, and the target of a tenth is missed.
