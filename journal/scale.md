# Climbing to 1,000 machines

What stopped `full-scale.json` on real machines, in the order that it showed. The results are in
[docs/scale.md](../docs/scale.md). All of it had passed every check on one machine, where a packet costs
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
