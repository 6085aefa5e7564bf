# A burst is slower after the fixes

**Found by** `harborline-load run workloads/hot-space.json --rtt 40ms`, run alternately with 0.6.0 on an idle machine of 32 cores.

| | CPU, s | Save p99, ms | Delivery p99, ms |
|---|---|---|---|
| 0.6.0 | 2,009, 2,054, 2,047 | 228, 231, 257 | 576, 696, 593 |
| Commit 45590878 | 2,441, 2,279, 2,309 | 1,252, 808, 1,277 | 11,284, 5,297, 13,364 |

The last run failed `no-centre`, with 42 of 584,453. The two are alike until the burst begins.

**Suspected cause.** [Naming an event](an-event-gives-another-documents-path.md) brought the whole path index up to date, and so read a document's heads again for every delivery. An edit now costs no read.

Other new work on that path: a read opens every head, a host asks for its free space with each item, and it signs each batch of receipts twice.
