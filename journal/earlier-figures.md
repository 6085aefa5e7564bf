# Figures of earlier versions

The manual had these until delivery was rebuilt. Unless one says otherwise, it is from version 0.4.0, on a 32-core virtual machine that was also busy with other work. Missed targets are in bold.

## On real links

These runs used two-core virtual machines, whose speeds can differ twofold, with the kernel's TCP and a 40 ms round trip.
Each community peer had a machine and 100 Mbit/s, and [the load tool](../docs/load.md) held each device to 10 Mbit/s up and 50 down.

    harborline-load run workloads/largest-spaces.json --hosts-apart --outside-links \
        --machines 'test%d' --count 100 --index 17 --start 1900000000 --summary summary.json.gz

A write is **delivered** once its last reader can read all of it. **Never** means that over one write in a hundred had not been when its reader left or the run ended.
The tables give the median and p99 of one run, in ms, for writes up to 64 KiB.

### The largest spaces

The network's three largest spaces have 2% of its writes and a quarter of its bytes. Here they had 64 community peers, and 36 machines for their 1,800 devices.

| | Saved | Delivered | Targets for p99 |
|---|---|---|---|
| Before the first fault | 110 / **496** | 423 / **5,458** | 150; 400 |
| All steady time, with the backlogs that faults leave | 122 / **1,252** | 696 / **never** | 150; 400 |
| A host is killed | 100 / 320 | 375 / 1,067 | 1,000; 2,000 |
| All offline devices return at once | 228 / **2,945** | 5,040 / **never** | 300; 1,000 |
| A partition heals | 330 / **1,920** | 26,290 / **80,931** | 300; 1,000 |

After the heal, the median device was current in **62 s**, and 99 in 100 in **85 s**. Before any fault the median peer already used 55% of its uplink, so a backlog gets little.
`no-centre` failed, since six deliveries or saves took over 10 s. The other 18 checks passed.

### The whole network

`real-links.json` has 350 community peers and 60,000 devices, and needs 650 machines. Its last run was on a build whose hosts [dropped their relays under load](feedback.md).

| | Saved | Delivered | Targets for p99 |
|---|---|---|---|
| Before the first fault | 105 / **238** | 164 / **26,553** | 130; 200 |
| All steady time | 105 / **463** | 176 / **never** | 150; 250 |
| A host is killed | 98 / 185 | 144 / 491 | 200; 500 |
| All offline devices return at once | 129 / **1,882** | 407 / **never** | 300; 1,000 |
| A partition heals | 395 / **7,356** | 7,887 / **never** | 300; 1,000 |

Most of the writes that were never delivered were in the three largest spaces. After the heal, the median device was current in **48 s**, and 99 in 100 in **156 s** (target 20).
**That run did not pass its checks.** Five failed, and the others gave no verdict. See the [known issues](../docs/known-issues.md) and [the journal](delivery.md#the-whole-network).
Packet loss, cubic, hosts of mixed speeds and twice the rate have not been measured.

### One edit to 30 readers

`experiments/audience` replaces one document 100 times on `experiments/testbed`, which emulates such links on one machine. The target is a third of Syncthing's p99. These figures are from version 0.3.0, as are those on bytes sent and folders.

| Median / p99, in ms | 11 KB | 44 KB |
|---|---|---|
| Harborline | 87 to 90 / **119 to 124** | 160 to 163 / **177 to 188** |
| Syncthing 1.30, [tuned](../experiments/audience/syncthing.xml) | 201 / 229 | 326 to 328 / 421 to 757 |

## Bytes sent

`go -C experiments run ./sendless BINARY FILE...` counts what a device sends to its host. A new text of 30 KB takes 39 to 49% of its size, and up to 100 ms of CPU.
In eight texts of twelve, changing one word then sends 1.5 to 1.85 KB. In three it sends **2.3 to 2.9 KB**, and in one **8.7**. After many edits it sends **2.4 to 2.8 KB**. The first edit in the web editor sends **14 KB**.

A source at 1 Mbit/s and a 3 s round trip joins and saves 5 MB in **78 s**, against a target of 60. The command ends up to 2 s later.

## Long histories

These are single runs of version 0.4.0, on loopback, with all the peers of a run sharing two cores. The slow link is 5 Mbit/s with a 100 ms round trip.

| Situation | Measured | Target |
|---|---|---|
| A grant after a deletion, at 20,000 versions | 13 KB on a host, and 66 KB to each other reader | 100 KB |
| An editor's save, at 500 and at 50,000 versions | 3 ms at both | Flat |
| A first read on the slow link after 2,000 removals among 90 readers: a newcomer; a device that was away for them | 3.3 s; 3.1 s | 4 s |
| A removal by an owner who has made 4,000, and then lost their store | Confirmed in 0.1 s | At once |
| Deleting a million versions: a host's time and memory, and the worst save in another space | 31 s, 120 MB, 0.17 s | 60 s, 256 MB |
| A host's first start with 10 million versions that 0.2.0 stored | 396 MB. It serves nothing for 12 minutes | 2 GB |
| Its later starts | 0.6 s, 67 MB | 1 s, 256 MB |
| A newcomer among 200,000 versions: its first read, and its memory while the rest come | 0.2 s, **108 MB** | 1 s, 64 MB |
| 300,000 records of access, nearly all dead: a newcomer's first read | **After 80 MB**, in 16 s | After 1 MB |
| The same: a peer's memory when idle; while it imports them; during `access-log` | **315 MB; 434 MB; 647 MB** | 100 MB |

`go -C experiments run ./largespaces BINARY join=200000 records=300000` gives the last three rows, and `experiments/longhistory` fills a store with versions.
Every peer holds every record of access in memory, at about 1 KB each.

`go run ./cmd/harborline-bench --parts growth` times 31 operations in a space with 5,000 versions and 100 removals, and in one with ten times as many. These took over twice as long in the older one:

| Operation | Young | Old | Why |
|---|---|---|---|
| Finding a version by the start of its ID | 16 ms | **124 ms** | It lists the document's history, to refuse one that is ambiguous |
| Erasing one version, with two puts | 0.46 s | **1.05 s** | It lists the document's history |
| Opening the editor | 20 ms | 137 ms | It looks for conflicts in the latest 16,384 versions at most |
| `status` | 0.5 ms | 1.0 ms | Not traced |
| `access-log`; importing the records; deleting the space | 8 ms; 33 ms; 0.4 s | 55 ms; 87 ms; 3.1 s | Their subject is the past |

## Synced folders

With `go run ./cmd/harborline-bench --parts folder`, on loopback, a saved file is in a colleague's folder after 30 ms at the median.
Sending 20,000 small files takes 3.4 to 5.1 s. Renaming a directory of 200,000 files, which was timed separately, takes 52 to 54 s.
