# Large and old spaces beside the release

`go -C experiments run ./largespaces BINARY NAME=SIZE...` measures a real binary on loopback. "Released" is commit 6bdd7a6, and "now" is f59327b2 or fb085586.
The two took turns, three times each, on a 32-core machine that ran nothing else. Several measurements ran at once on separate cores, sharing one disk. Figures are the least and the most. Bold misses a target.

| Measurement | Size | Released | Now |
|---|---|---|---|
| Listed and read at 5 Mbit/s and 100 ms | 30 MB | 50 s | 0.9 s |
| | 300 MB | Not run | 2.0 to 2.1 s (two runs) |
| A newcomer's first document | 200,000 versions | 8.5 to 10.2 s | 0.10 to 0.11 s |
| The same: all of the history | | 8.5 to 10.2 s | 7.8 to 8.5 s |
| The same: worst save in another space | | 189 to 272 ms | 17 to 21 ms |
| The same: the device's peak memory | | 195 to 209 MB | **126 to 138 MB** |
| The same: a restart, host or device | | 0.55 to 0.70 s, 135 to 146 MB | 0.05 to 0.07 s, 50 to 52 MB |
| Worst save in another space, as the writer of everything is removed | 5,000 documents | 9 to 21 ms | 8 to 10 ms |
| | 50,000 | 140 to 155 ms | **84 to 138 ms**; 49 and 65 in two other runs |
| A budget of 50 MB: most disk while all is read and edited | 200 MB | Has no budget | **70 to 78 MB** |
| Granting and revoking: the owner's store | 400 times | 3.5 MB, in 15 to 17 s | 1.7 MB, in 21 to 24 s |
| `log`: first lines | 20,000 versions | 0.42 to 0.45 s | 0.03 s |
| | 200,000 | 4.8 to 5.9 s | 0.02 to 0.03 s |
| `log`: all of it | 20,000 | 0.44 to 0.47 s | 1.2 to 1.3 s |
| | 200,000 | 5.0 to 6.1 s | 18 to 21 s; 5.1 and 7.0 s once mended, as below |
| An admin joins, and reads the last group | 200 groups | 0.26 to 0.27 s | 0.15 to 0.20 s |
| | 2,000 | Set-up took over a minute, and was stopped | **1.6 to 1.9 s** (four runs) |
| A cold sync, median of five | 22 MB | 0.082 to 0.091 s | 0.100 to 0.101 s |
| | 220 MB | 0.44 to 0.95 s | 0.49 to 0.68 s; 0.38 and 0.40 with the disk to itself |

Some runs of the larger sizes ran out of time, so their figures for "now" come from two sittings. Not measured this way: 2 and 10 million versions, a budget of 500 MB, 4,000 grants, and a day of typing.

## What was traced

- **A revocation.** The host's own vouches told the observer of a change in each of 50,000 documents, under the lock. That is gone. What is left is the recount, and signing 200 vouches. It grows with the documents that the removed person wrote last.
- **The budget.** The store reserved up to 32 MB ahead of its writes, whatever the budget, and the peak was 100 MB. It now reserves a fiftieth of the budget. The rest was not traced: blobs are dropped only once the budget is passed, and a compaction holds two copies for a moment.
- **Groups.** Each of 2,000 comparisons put the host's whole queue in a map, for 0.5 s of its processor. Mending that did not bring the join under 1 s. The owner takes 0.5 s to seal the keys, and the newcomer checks and opens them and then writes a note in each group.
- **All of a long `log`** was three to four times slower than in the release. Only 2,048 records of a page of 10,000 stayed loaded, so each of the rest was searched for by ID, which took two thirds of the processor's time. Now the whole page stays loaded.
  On a busy machine, 200,000 versions took 24 s before, 5.1 and 7.0 s after, and 4.2 and 5.9 s with the release. The row for 20,000 was not measured again.
