# Other figures, and the evidence for long delays

These were measured at various times up to version 0.8.0, and not again for it. Missed targets are in **bold**. [The manual](../docs/performance.md) has the figures for delivery.

## The lease

This is the share of the time in which no host delivers. Each host is up 97% of the time, with outages of a minute, and the only admin is online 8 hours a day. It is from `go test ./sim -run '^$' -bench Availability -benchtime 5x`.

| Hosts | 1 | 2 | 3 | 5 |
|---|---|---|---|---|
| If only the process stops | 65% | 2.1% | 0.020% | None seen |
| If each outage is a reboot | 65% | 2.1% | 0.27% | 0.008% |

That is five simulated days. These hosts restart 43 times a day, far more often than real ones, and a lone host [waits for the admin](../docs/operators/operating.md#after-a-start) after each reboot, and each stop of over 15 s.

## Bytes sent

`go -C experiments run ./sendless BINARY FILE...` counts what a device sends to its host. With 30 KB of Newton's *Opticks* or of the GPL, changing one word sends 1.7 KB.
After 30 to 60 edits the median is **2.6 to 2.7 KB**, against a target of 2. The first edit in the web editor sends **13 KB**.

## Large spaces

These are from loopback, on four cores of a busy machine. [The journal](a-large-leak.md) has each run.

| Situation | Measured | Target |
|---|---|---|
| Exporting 20,000 files of 1 KB with `harborline get SPACE -o DIR`, on three cores at a load of 25 to 45 | 3.8 to 5.7 s | 8 s |
| The first read after losing a store of 400,000 versions; and after a restart meanwhile | 0.3 s; **over 20 s** | 2 s |
| A read among 100,000 documents, after a save in another space | 1.1 ms | 5 ms |
| Importing 667 small files into each of 130 spaces at once, with one host | 12 s | 25 s |

`go run ./cmd/harborline-bench --parts commands` times 47 everyday commands in a small space and a large one. The median is 38 ms, and the slowest, `cp` into a new group, takes 1.9 s.
The first import into a space after a start, an erasure or a thinning reads the whole history of each file that it changes.

## Suspensions

`workloads/members.json` has 10,000 members, of whom 300 have devices, 1,000 spaces and 20 community peers. It ran on four cores of a busy machine.
The time is until a suspension has reached every host of a space that the keeper can reach. [The journal](members.md#measured) has each run.

| Situation | p50 | p99 | Target for p99 |
|---|---|---|---|
| With no partition | 0.11 s | 0.26 s | 5 s |
| With most of the suspensions during a partition of 85 s | 0.12 s | 4.5 s | 5 s |
| The same with 40,000 members | 0.11 s | 1.8 s | 5 s |

Each of the last two is one run, with the homes in memory. The largest community peer took 168 MB with 10,000 members, and 352 MB with 40,000.

`go test ./internal/peer -run '^$' -bench ImportMembers -benchtime 1x` imports 1,500 rows, with three community peers on the same four cores:

| Rows | In no team | In ten teams |
|---|---|---|
| To be invited | 0.12 s | 0.3 s |
| With cards | 7 s | 17 s |

## Search

With made-up texts of 500 words, on three cores of a busy machine:

| Situation | Measured | Target |
|---|---|---|
| The first search of 30,000 after a start | 0.45 s | 1 s |
| Searches of a million, at p99: words and phrases; a single letter | 144 to 172 ms; **353 ms** | 300 ms |
| Memory for those, beside the peer's own 1.3 GB | 295 MB | 300 MB |
| Indexing a million; the files; the first search after a start | 9 to 13 minutes; 1.6 GB; 13 to 16 s | |
| An erasure reaching those files | 1.6 s | |

These are from `go test ./internal/app/documents/search -run - -bench Search -benchtime 100x -v -documents N`.

## Delays that break a promise

| What happens | Shown by |
|---|---|
| If every host of a quiet space freezes, readers take up to 4.7 s to turn to their colleagues, against an aim of 3 s. On a machine that was short of CPU it took 6.7 s | [The simulation and a load run](neighbours.md#idle-readers), not in CI |
| In the seconds after a partition, an edit that keeps chunks from the other side can take up to 5.4 s to reach its last reader | [The `heal` benchmark with `-latest`](heal.md#what-is-left), not in CI |
| If hosts have too little uplink for their readers and a relay fails, one reader can wait up to 21 s for a write. Its answers say that they are old. The simulation shows [one cause, which is fixed, and a real run another](bugs/missed-write-waits-on-a-full-host.md) | `relay_check.py` with seed 4102, in some runs, not in CI |
| On home connections, the largest spaces take seconds to deliver at the 99th percentile. During a partition, a delivery or a save can take over 10 s, and afterwards the last device can need 110 s to catch up | `no-centre` and `exact-holdings` in [a run of the whole network](where-the-time-goes.md), not in CI |
| On fast links, the peak rate missed its targets, before [the latest runs](costs-left.md). On one machine of 32 cores, with homes in memory, a burst in a space of 140 writers takes 0.6 s to deliver at the 99th percentile, and one over 7,500 small spaces 0.2 to 0.5 s | [Load runs](lateness.md#at-full-size), not in CI |
| While a burst of writes in one space is more than its readers can take, saves and deliveries take over 10 s, and a download can break off as `damaged`. Catching up can take over five minutes if the hosts' uplinks are short too, or if the machines run out of CPU over many spaces, where writers are not held back. | `nothing-lost` and `no-centre` in [a load run](../docs/load.md), not in CI |
| If most of a space's hosts are destroyed before they are replaced, it stops until an owner names new ones, which then get its saved writes from the peers that are left. With one destroyed every 15 s, repair has fallen behind on machines that were short of CPU. The latest run kept up | [A scaled `turnover.json`](bugs/M5-turnover-and-a-light-device.md), not in CI |
| On slow links, two peers can send the same item at once, so catching up can take over 60 s where the links could do it in less | Fault schedules [866 and 2334](second-copies.md) pass by a few seconds |
| A member needs a new link if every host was replaced while she was away, by hosts outside the directory or, under 0.5.0, by named ones that her device does not deal with | None: [found by reading](detours.md) |
| Renaming a directory of 150,000 files in a synced folder takes 83 s on one core of a busy machine, since each file needs a version of its own | [A profile](folders.md#renaming-a-large-directory), not in CI |
| In a space of 900 people on one machine of 32 cores, with homes in memory, steady delivery takes 0.4 to 0.6 s at the 99th percentile. While 300 devices return it takes 1.2 to 1.5 s. On 12 cores it then falls behind | [Load runs of `wide-space.json`](lateness.md#at-full-size), not in CI |
| In the three largest spaces with hosts of 25 Mbit/s, delivery takes 1 to 11 s at the 99th percentile before any fault, about 9 s while devices return, and 20 to 35 s while a partition heals | `no-centre` in [load runs](strain.md), not in CI |
| While all the hosts of a busy space are down, steady delivery takes 0.9 s at the 99th percentile, against an aim of 0.4 s. A public write waits for a host unless another publisher's device is online | [Load runs of `hosts-down.json`](colleagues.md), not in CI |
| One space can stall the others, with thousands of grants and removals of one person or an erasure in a long history. A host that has lost its archive serves nothing for a minute for each million versions | None yet |
| The fallback for a path that drops large packets works only on Linux | None yet |
