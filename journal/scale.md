# Climbing to 1,000 machines

What stopped `full-scale.json` on real machines, in the order that it showed. The results, which are of versions 0.1.0 and 0.2.0, are
[at the end](#the-full-run-of-020-on-uncapped-links). All of it had passed every check on one machine, where a packet costs
almost nothing. These machines have one core, and their traffic goes through tunnels on that core.

## Set-up could not spread the documents

Owners wrote the preloaded documents and the product spread them. On 20 machines a host had sent 850 MB
after 70 s, at 100% CPU, and set-up missed its deadline. At full scale the largest space is about 215 MB
for 450 devices: 97 GB from one primary.

| Option | Why not, or result |
|---|---|
| Allow more time | Over two hours at the 12 MB/s that a host reached |
| Have machines copy stores among themselves | Still about 1 GB through each tunnel, and a second transfer protocol to write |
| Let callers of `seal` choose keys and nonces | A dangerous parameter in the product, for a test's sake |
| **Every machine seals the same bytes from the seed** | 9 s for a machine's share of the full workload |

`load/preload` replaces `crypto/rand.Reader` while it seals, before any peer runs. HPKE envelopes are left
random, so the epoch has none inline, and each reader seals the key to itself. One machine still uses the
product's own path, which keeps that tested.

## One host for the busiest space

Placement added hosts for devices and for deliveries, but not for bytes. The busiest space makes 4,800
deliveries a second, under the limit of 10,000, so all its devices shared one primary. At 44 KB each that is
1.7 Gbit/s. This came from arithmetic: scaled-down runs have no such space.

Placement now allows a host 50 Mbit/s for one space, and a space 32 hosts. Bytes count only if they last for two
reviews, so that one import adds no hosts. That space alone, on 32 hosts and 64 machines, had the median host
at 14 to 30% CPU, sending 5 to 7 MB/s. The price is a second hop for most deliveries, and 32 copies.

Letting devices relay to each other would have saved the copies, but most cannot be dialled. It was not tried.

## Handshakes collapsed, and stayed collapsed

On 100 machines 6,000 devices started within 25 s. Every host went to 100% CPU and was still there two minutes
later, while moving about 1 MB/s. One had 4,097 connections in its accept queue, 3,339 of them already
closed by the dialler. It answered in arrival order, so it signed only for those who had given up.

The retries fed it. A slow home peer was hedged up to twelve times. A device with no host in reach called eight members
for each scope, and each call cost the home peers up to four more handshakes. The fixed pace of 1,500 handshakes
a second was several times what these machines can do, so it never applied. Any lower number would be wrong for
some other machine.

- With more than eight handshakes under way, the newest goes first.
- Each then listens for 1 ms. A dialler that has left costs no signature, and established connections get to run.
- A search has at most two hedges in flight. A device splices only while it is attached, four times at once and then once a second.
- A community peer pools 256 connections to others, not 12.

With the same start, every machine was current after 51 s. The four changes went in together, so their shares are not known.

## A new host could never adopt a large space

In the next run two hosts were stuck, and `exact-holdings` failed: one held 0 of a space's 30,345 records. The one that was profiled was at
100% CPU, 86% of it in parsing and verifying records. The owner had added it to the space with 30,000 grants, and every
device that chose it offered it all the records. A host keeps an offer in memory until it reaches its own grant, which
comes last. Each offer was verified and counted apart, so together they passed the 128 MB budget, were dropped, and began again.

A larger budget would only move the limit. Channels that have shown a space's first record now share one offer, and
one verifies at a time. A device also leaves a backlog of over 1,024 records to the other hosts, while it has one that works.

## What real faults found

| Fault | Finding | Whose |
|---|---|---|
| Full disk | A grant took effect, but its notice could not be saved and so was never sent. It is now sent from memory | Product |
| Full disk | 465 receipts "before an fsync". The audit hook never said when a refused record reached the disk | Evidence |
| Clock stepped by 2 h | Events were dated by the wall clock, so later spaces were taken for drills | Checker |
| Machine replaced | A device that fetched its own old versions was taken to be writing them | Checker |

## A wrong turn

One 100-machine run moved far more data in set-up than the one before. The first guess was that machines had sealed
different bytes, because a store draws a salt for each new segment. That hole was real and is closed, but the cause was
elsewhere: two machines were still running the previous run, with the same keys and addresses, and its peers had passed
their writes to the new ones. The run was stopped and not counted.

## On 1,000 machines

The first run passed every check, so nothing was changed for it. The hosts' machines were given a second core, because on 100
one-core machines the busiest reached 100% as the partition healed. Whether one core would have done was not tried.

That run left two things open, which [fan-out.md](fan-out.md) and [backlogs.md](backlogs.md) take up:

- Steady p99 is 43 ms saved and 226 ms delivered, against targets of 26 and 52. For the first 50 s the delivered p99 sat at about
  230 ms, and later at 90 to 160. That suggests one 200 ms timer, such as TCP's least retransmission timeout. It was not traced.
- Single hosts received 110 to 220 MB/s for tens of seconds. The likely cause is a newly added host being sent the same
  content by many peers. Only the records were made to come once.

## The same workload after the work on speed

1,000 machines could not be had, so the peers were packed closer.

**On 350 machines, at b1730f9, five checks failed and nine were not completed.** One machine's 8 GB disk filled 170 s into the load. Its 173 homes held 4.5 GB at the start, and had reserved
another 2 GB, which was new. Every violation that a machine found was on that one: its peers could not store what they were sent, and `nothing-lost` failed because they could not read it. The merge also found
428 differences between machines, which were not traced one by one. The checks of sends found no leak. Before the partition, p99 over writes of all sizes was 19.5 ms saved and 42.5 ms delivered.
A store now reserves room only where there is plenty.

**On 175 machines, at d3f02bc, all passed**, with 13.9 and 35.9 ms. Those had larger disks, so the run does not show that the change alone would have been enough. Nor is it a fair comparison
with 43 and 226 ms: these machines were fewer and faster, and had more cores each.

## The full run of 0.2.0, on uncapped links

[`full-scale.json`](../workloads/full-scale.json) has 350 community peers, 60,174 devices, 9,000 spaces and 3.6 million preloaded blobs, and runs for 240 s.
This is the run on 175 machines at `d3f02bc`. All 17 checks passed and every latency target was met. Convergence took 11 s against a target of 10.

Each machine had five cores and 20 GiB, and ran two community peers and about 344 devices.
The round trip was 1.0 ms (p99 1.4 ms), and none was added.

| Writes up to 64 KiB, in ms | Writes | Saved p50 | Saved p99 | Target | Delivered p50 | Delivered p99 | Target |
|---|---|---|---|---|---|---|---|
| Steady | 143,399 | 4.8 | 13.9 | 26 | 11 | 35.9 | 52 |
| A host is killed | 4,387 | 4.7 | 13.7 | 1,000 | 11 | 44 | 2,000 |
| About 12,000 devices reconnect in 1 s | 8,477 | 5.1 | 75 | 251 | 12 | 182 | 1,002 |
| Half the peers are cut off, and 30,000 grants revoked | 37,819 | 4.5 | 703 | | 12 | 2,774 | |
| The 10 s after healing | 8,438 | 5.6 | 776 | | 16 | 1,527 | |

The 37,933 larger writes had a p99 of 107 ms saved and 491 ms delivered. Another 235 had no permitted peer on their side of the partition,
and 86 of those were still only local after 30 s, which counts as a timeout.

| Measure | Result | Target |
|---|---|---|
| Blobs a second, offered and achieved | 4,011 and 4,010 | 4,000 |
| Authority changes a second | 79.9 and 79.9 | 80 |
| Deliveries a second | 29,786 | |
| After a reconnect: first document, and fully current (p99) | 0.39 s, 0.81 s | 1 s, 10 s |
| After a grant, outside the partition (p99) | 0.40 s, 0.73 s | 1 s, 10 s |
| Bytes to catch up, as a share of those allowed (p99) | 0.83 | 1 |
| After the partition: fully current (p99, slowest) | 3.7 s, 6.2 s | 10 s at p99 |
| The 30,000-grant revocation in force on all peers in reach | 0.04 s | 1 s |
| From the end of the load to the last change anywhere | **11.1 s** | 10 s |
| Deliveries to the revoked, over the whole run with its partition | 49,252 blobs, the last 43 s after the revocation | |
| fsync (p50, p99), and the tool's lag (p99) | 0.6 ms, 1.5 ms; 1.2 ms | |
| Busiest community peer: CPU over the run, and largest: memory | 0.15 cores; 298 MB | |
| Fullest machine during the load | 2.0 GB for the peers | |

### How far to trust it

- It is one run, on virtual machines (AMD EPYC) whose speeds differ by up to a factor of two. Their traffic goes through tunnels on their own cores, with an MTU of 60,000,
  and their links are not capped. With 1,000 smaller and slower machines, version 0.1.0 missed the steady targets.
- Convergence counts any change of records. An owner that adds a host after the load would explain the 11 s, as it did in a smaller run. That was not traced here.
- Delivery times compare two machines' clocks, which still differed by 4.7 ms (p99 18 ms) after the load. The report's longest exposure, 140 s, fits that:
  the person was granted the scope again at that moment.
- The partition is made by the load tool above TCP. Some checks are [weaker on several machines](../docs/checks.md#on-several-machines).
- The preloaded documents were put straight into the stores. The devices all accept connections, which real ones often do not.

## Cost for each peer

These runs, and those with faults below, are of version 0.1.0. A device now also keeps a link to a second home peer, which adds to the connections and the idle traffic.

![Cost for each peer against the size of the network](scale.svg)

| Machines (`--scale`) | 20 (0.02) | 100 (0.1) | 1,000 (1) |
|---|---|---|---|
| Community peers, and devices | 7; 1,225 | 35; 6,056 | 350; 60,174 |
| Checks | All pass | All pass | All pass |
| Deliveries a second for each device | 0.28 | 0.36 | 0.49 |
| Connections of a community peer, all devices online | about 580 | about 750 | 830 inbound |
| Idle traffic of a device, both ways, with IP headers | 164 B/s | 190 B/s | 201 B/s |
| Idle traffic of a community peer, likewise | 29 KB/s | 37 KB/s | 45 KB/s |
| CPU of a community peer under load, in cores | 0.051 | 0.055 | 0.078 |
| Memory of a community peer | 147 MB | 135 MB | 134 MB |
| CPU of a device, with the tool's work, in cores | 0.0012 | 0.0011 | 0.0011 |
| Memory of a device, likewise | 7.2 MB | 4.8 MB | 4.9 MB |
| Set-up of the slowest machine, with its wait for a turn | 55 s | 37 s | 88 s |

Fifty times the peers costs each at most 1.6 times as much, while its largest spaces get larger. Machines had one core, or two for
a community peer in the largest run. Connections and idle traffic on 20 machines come from the last run below.

In the largest run the typical community peer sent 26 Mbit/s, and the busiest 150 to 450, with bursts of 900. Healing the partition brought the busiest two-core machines to 95% CPU for 10 s.

## Faults on 20 machines

These ran at `--scale 0.02`, with the faults made from outside. Rates are given as multiples of the full workload's for each peer.

| Run | Faults | Checks | Latency |
|---|---|---|---|
| Three sites 40 to 80 ms apart; 85 s at 4 times the rate | Power loss that drops unsynced writes: on a host's machine, on an author's, on a site of 6, on a site of 7 | 16 pass, and no saved write or reported revocation was lost. `no-centre` was not checked, as it needs a planned fault | p99 saved and delivered: 128 and 171 ms steady (targets 86 and 172); 419 and 841 ms for the host; 3.7 and 4.0 s for the first site, and 6.7 s delivered for the second (targets 1 and 2 s) |
| The same sites; 100 s at twice the rate | 2% loss between sites; clocks from 7 h slow to 5 h fast, one stepped during the load; a machine with a host and 60 devices destroyed, and replaced empty; a host killed | All pass | p99 317 and 655 ms until the replacement was up. Its devices were current after 24 s (target 10 s), and refused 15 writes meanwhile. Converged in 7.0 s |
| 52 ms round trip; 100 s at twice the rate | For about 55 s, a full disk on two machines and 20 IOPS on two, each pair with one host; a one-way partition of four machines for about 15 s; a host killed | All pass | 215 of 4,130 writes failed, all but one with "the disk is full". Deliveries took up to 57 s to a full disk, and 18 s across the partition. Converged in 5.2 s |

The last two passed at the second attempt, after [fixes](#what-real-faults-found) to the product and the checker.
