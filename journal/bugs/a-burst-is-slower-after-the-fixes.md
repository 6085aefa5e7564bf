# A burst is slower after the fixes

**Found by** `harborline-load run workloads/hot-space.json --rtt 40ms`, run alternately with 0.6.0 on an idle machine of 32 cores.

| | CPU, s | Save p99, ms | Delivery p99, ms |
|---|---|---|---|
| 0.6.0 | 2,009, 2,054, 2,047 | 228, 231, 257 | 576, 696, 593 |
| Commit 45590878 | 2,441, 2,279, 2,309 | 1,252, 808, 1,277 | 11,284, 5,297, 13,364 |

The last run failed `no-centre`, with 42 of 584,453. The two are alike until the burst begins.

**Suspected cause.** [Naming an event](an-event-gives-another-documents-path.md) brought the whole path index up to date, and so read a document's heads again for every delivery. An edit now costs no read.

Other new work on that path: a read opens every head, a host asks for its free space with each item, and it signs each batch of receipts twice.

**Since then.** A profile showed that every reader also looked for the names of erased publications, which only an admin can erase. With both gone, three more runs of each passed every check.

| | CPU, s | Save p99, ms | Delivery p99, ms |
|---|---|---|---|
| 0.6.0 | 2,137, 2,061, 2,036 | 496, 191, 144 | 2,614, 576, 343 |
| Commit 56916002 | 2,230, 2,121, 2,126 | 553, 262, 290 | 1,773, 548, 548 |
