# The load tool

The tool has to drive 60,000 real peers on 1,000 machines with no coordinator, time each write to its
last recipient, and bring back at most 50 KB a machine. Figures here were taken on one 32-core
machine that other work was loading at the same time, so they are upper bounds. Options that are
given no figure were rejected by reasoning and never built.

## Who writes, when nobody can be asked

The author of a write must be an online device that may write. Asking the peers would make the schedule
depend on their answers, and machines would have to talk. Instead every process plays the whole
workload forward on paper, from the seed. An operation goes only to a device that must know of its
right: it had it from the start, or has been connected for 10 s outside partitions since. A
revocation is decided 250 ms earlier than a write of the same moment, so nobody is scheduled to write
in the instant of losing the right. A refusal is then the product's fault, and counts as infinitely late.

The price is that only owners make the steady authority changes, and that a write rarely races its own
author's revocation. The cascade's editor, who keeps writing and granting behind a partition, covers that race.

The full-scale plan takes 1.1 s and allocates 210 MB (`go test ./load/plan -bench .`), so no machine
needs to be sent a share. One machine of the 1,000, held to one core, had derived the plan, started 61
peers, imported its records and written its documents after 13.5 s.

## Set-up goes through the product

Building stores directly would be quickest. But every machine would have to make the same
ciphertext, and blob keys and HPKE draw on real randomness; making them repeatable means a hook in
the product that weakens it. Signatures are deterministic, so records are built from the seed on each
machine and imported through the API. Documents are written once, by the owner, and the product spreads
them. That also put the product's rules for catching up in the way, twice:

- The first run stalled with 20 copies missing, and every peer of a space still comparing. A peer that
  did not make a space serves nothing until another vouches for it. Releasing the space on the owner's
  device ended the stall; most likely that device had heard of its space from a host before its own import.
- With 5,000 peers and 9,000 spaces, importing was still going on after 80 s, and the devices had used about
  2,800 CPU-seconds. Members had imported a space long before its owner, so its hosts could not yet serve it,
  and presumably they spent the time dialling each other. Now hosts import first and are released at once. The same
  import then took 29 s, and all of set-up 63 s and about 1,200 CPU-seconds, nearly a quarter of it verifying signatures.

## The last recipient, in 50 KB

Histograms of single deliveries do not give a percentile of the maximum for each write. So each machine
reports, for each write that it should have received, its slowest arrival, and the merge takes the
maximum. Every machine knows from the seed when a write was due, and its bytes say which write it
is, so nothing is joined through the author. Values are on a logarithmic scale with 1% steps, in gzipped columns.

When that does not fit, machines keep the writes whose hashed number falls in the same half, so the
maximum of each remaining write is still exact, and also their 32 slowest. A test with 60,000 writes
holds the sampled p99 within 2% of the true one, and the maximum exact.

Clocks that differ by tens of milliseconds would swamp a target of 50 ms. Each machine therefore
adopts the first one's clock, by the quickest of 16 UDP exchanges, and the report gives what is left.

## Delay and partitions in the process

A kernel queue (netem) needs privileges, applies to a whole interface and cannot tell peers on
one address apart. A proxy doubles the sockets and the system calls. The tool wraps each connection
instead: a write goes on a queue with a timer, and an idle connection costs nothing. Asked for 40 ms,
it measured 42.1 ms in a run of 71 peers; the report always gives that figure. Only the dialling end knows
who the other is, so it enforces a partition in both directions, and no preamble is needed on the wire.

A wrong guess: the first run in which peers never converged looked like a product fault. It was the
tool's. "No partition" was a pointer to a nil slice, which JSON turned into "no change", so nothing ever healed.

## Everyone returns at the end

Only devices that hold the last copy of something need to, but no machine can know which those are.
All return, which is stricter, and puts every device under the final checks.

## The tool's own cost

With 270 devices at ten times peak.json's rate for each, the tool's code and its end of the API took
about 10% of the device processes' CPU: 3.7% reading and comparing deliveries, 3.1% making and sending
operations, 1.4% in the HTTP client's goroutines and 1.5% recording for the checker. Deriving keys
during the load had cost another 1.4%, and now happens in set-up. A delivery is compared with bytes
regenerated by AES-CTR, from the chunks that the event stream carries; reading each version back would
have doubled the requests.

## The workloads, and what each needs

| Workload | Plays | Needs |
|---|---|---|
| `smoke.json` | A little of everything | 2 cores |
| `light.json`, `history.json` | Long histories, light devices, typing and erasing | 4 cores |
| `long-split.json` | Revocations during a 90 s partition | 2 cores |
| `members.json` | Suspensions among 10,000 members and 1,000 spaces, before and during a partition | 4 cores |
| `turnover-small.json` | Every host is destroyed or drained in turn | 2 cores |
| `neighbours.json` | Half of a space's devices return to slow hosts, and help each other to catch up | 1 core |
| `outage.json`, `provider-lost.json` | A provider with 40% of the hosts is down for two minutes; it never returns | 3 cores |
| `upgrade.json` | Every peer is upgraded in turn. [`load/check/next`](../docs/checks.md) plays it | 2 cores |
| `return.json` | A fifth of the devices return within a minute, from a long absence | 3 cores |
| `overload.json` | Ten times what a space's hosts can carry | 4 cores |
| `hot-space.json`, `wide-space.json` | Ten times the writes in one space, while a host is killed; a space of 900 people | A large machine |
| `peak.json`, `storm.json`, `split.json` | The peak rate; bursts and crashes; 30,000 grants cut at once | A large machine |
| `real-links-small.json` | A small network on capped links | A large machine |
| `largest-spaces.json`, `largest-space-small.json` | The three largest spaces of `real-links.json` at full size; the largest at a quarter of its rate | 100 small machines; a large one |
| `turnover.json` | Each of 30 hosts is destroyed in turn, at a host's peak rate | Over 48 one-core machines |
| `full-scale.json`, `real-links.json` | 60,000 devices, on fast or capped links | 1,000 small machines, or `--scale` |

## The report and the events, in full

A run that is interrupted, or whose set-up or a worker fails, still stops its processes, deletes its files and prints a report. That says why it ended, has the figures so far, and marks each check as not checked.

| Field | Sets |
|---|---|
| `groups_per_space {mean, max_depth}` | How many groups a space has on average, and how deep they nest. A group has half of its parent's people |
| `preload.missed_offline` | Devices that start offline miss those documents, unless they write some. It works only on one machine |
| `writes {space_zipf_s, document_zipf_s}` | How unevenly writes fall on spaces, and on their documents. Rank r gets a share in proportion to `1 / r^s` |

| Event | What happens |
|---|---|
| `cascade {space_rank, grants, max_depth}` | An owner revokes an editor who has that many grants below them, in `max_depth` levels. The default is the groups' `max_depth` |
| `outage {provider, for_s, for_good}` | All peers of a provider, counted from 1, lose power. With `for_good` they are destroyed, two operators write them off, and `for_s` is the time for the repair |
| `destroy`, `drain {role, count, for_s}` | Community peers are lost for good, or are drained and then switched off. As many of the last `community_peers` have been spare, and begin to host. `for_s` is the time for the repair, and a drain that takes longer fails the run |

So does a write that fails. `excused_writes` counts the failures that the schedule accounts for: it stopped the device or revoked the author meanwhile, the device may have parked the space, or the peer declined to edit a document that need not have reached it yet.

| Figure | Runs until |
|---|---|
| `short_of_copies_ms`, `without_majority_ms` | A community peer no longer has a space that lacks a copy, or a majority. Only a workload that destroys or drains hosts has these |

The report splits the first two by **phase**. These are the targets for p99, saved and then delivered, for writes up to 64 KiB. RTT is the round trip.

| Phase | Without `links` | With `links` |
|---|---|---|
| Steady | 1 RTT + 25 ms; 2 RTT + 50 ms | 150 ms; 250 ms. At twice the rate or with 1% loss, 250 ms; 500 ms |
| A burst, import, reconnect or cascade | 1 RTT + 250 ms; 2 RTT + 1 s | 300 ms; 1 s |
| 5 s after a host is lost | 1 s; 2 s | The same |
| A partition | None | None |

With `links`, the report's 250 ms for delivery is stricter than the project's [target](../docs/performance.md) of 400 ms. The report also gives the steady writes of the three largest spaces apart, and the bytes that each role sent, by kind.

**Where the time went** follows writes back from their last reader to their author, and gives the mean of each leg: queues, links, and waits for earlier versions.
It does so for the slowest 2% of each phase, and for the steady writes around the median. A large run follows a sample. Legs between two machines include the error of their clocks.

**Machines finish** says for each stage of the load when half of the machines, nine in ten and the last had all its writes, and when their devices had caught up.
The tables after it say what the machines did from the stage's start until nine in ten had its writes: how their cores were used, how long threads waited for a core, the disk or a lock, and what they sent.
Cores, waits for them and for the disk, and TCP's segments are the whole machine's, and only Linux tells them. **Messages sent for each delivery** lists the commonest kinds.

The links apply from the start of the load, and not during set-up. So peers begin with too high an estimate of their uplinks, and a run includes their finding that out.

This plays the same writes on the same links and machines, with a bare tree of relays in place of Harborline. If the control is slow too, look at the workload, the tool and the machines.
It has TLS and one fsync for each write. It plays no faults, partitions, imports or changes of access, and a device that returns gets no backlog.
It runs no checks, and exits 0 if every write was saved and reached its readers intact.

Each summary aims at an equal share of 60 MiB. To fit, it keeps a sample of its measurements, which the report points out. The evidence for the checks is never sampled, so a machine with very many peers can need more.
Every machine keeps its peers running until all have finished their checks.
