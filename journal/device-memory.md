# Devices' memory

In [a hot space](hot-space.md#against-the-release) devices took twice the memory of db50698. We took heap and CPU profiles of two small runs, with `--rtt 40ms` on three cores of a busy machine. The hot one has since been [run at full size](fast-links.md#a-hot-space-against-e069707).

- **Hot:** `hot-space.json` cut to 64 devices, 12 spaces, 99 blobs a second and 42 s. Its hot space gets about 60% of the full one's writes.
- **Quarter:** `quarter-network.json --scale 0.007 --duration 35s --rate-factor 7`. That is 105 devices, each with about one delivery a second, and no events.

All devices share one process, with the load tool's own state. The heap is sampled, and is uncertain by about 20 MB.

## What each change gains

Each figure is from one run, against the build before that change.

| Finding | Change | Gain by itself |
|---|---|---|
| Only a document's first 64 heads are looked at, but all that had ever been among them stayed open, up to 16 MiB | Each look replaces that document's open heads | Hot: live heap from 207 to 155 MB, with the same CPU |
| The last megabyte of versions stayed however old it was. The release kept a quarter of that | A new version pushes out those older than 3 s | Hot: from 155 to 112 MB, and 131 in the next run. Opening versions rose from 5.4 to 6.1 s of CPU |
| An admin's device read every public history at each change, and checked each signature again | A device remembers which it has checked | Hot: opening versions fell from 6.1 to 4.4 s |
| The load tool's pooled receive buffers grew in set-up, and pings kept them in use | A large one that held little is dropped | Quarter: from 143 to 92 MB. This is no gain for a real device |

The first three together left Quarter's live heap as it was, 146 against 143 MB, and took its resident memory from 387 to 309.
Feed buffers and the product's buffers for each link, which we had suspected, were small.

## All together

Old and new ran in turn, on three seeds. Hot has no shaped links, and ran without the last change.

| Old; new | First seed | Second | Third |
|---|---|---|---|
| Hot: live heap, MB | 207; 131 | 192; 161 | 230; 129 |
| Hot: peak resident, MB | 554; 399 | 540; 507 | 581; 422 |
| Hot: devices' CPU, s | 41.3; 42.9 | 46.7; 39.2 | 42.2; 37.0 |
| Quarter: live heap, MB | 146; 92 | 159; 116 | 164; 95 |
| Quarter: resident at the end, MB | 387; 235 | 403; 251 | 444; 259 |
| Quarter: peak resident, MB | 838; 747 | 857; 679 | 931; 796 |
| Quarter: devices' CPU, s | 8.9; 10.0 | 10.2; 11.3 | 10.4; 10.1 |

So Quarter cost an eighth more CPU in two runs of three. A smaller heap is collected more often, which is 0.2 to 0.5 s of that. Other work shared the cores for some of those runs.

## What is left

- Quarter's peak is in set-up, when all devices fetch at once. The store's pooled write buffers are then two fifths of the heap.
- The largest cost of a busy device is one signature check for each item, at 15%. A host's is system calls, at 23%. Neither falls without other traffic or [another library](signatures.md).
- An admin's device still reads every public history at each change.
- `wide-space.json`, cut to 75 devices and run for 150 s, showed no large cost that grows with history or removals. Reading items back from the store was 3% of its devices' CPU. We did not measure how much of that the 3 s limit adds.
