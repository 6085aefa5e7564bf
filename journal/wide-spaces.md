# Wide spaces: floods of grants, new keys, and work for each cut

Three things were slow in a space with many people. Writes waited for a flood of grants. A new key took longer to reach 1,350 devices than a delivery may take. And some work under the node's lock grew with the space for each record.

The simulation's figures are of seeds 1, 2 and 3. It has no TCP and no CPU time.

## Writes during a flood of 30,000 grants

Once [records travelled once](records-once.md), a device knew that it lacked some, and the gate held its writes.

    go test ./sim -run TestDelivery/grants -v -scale 1 -seed 1

| Each row adds one change | Slowest save, ms | Slowest delivery, ms |
|---|---|---|
| None | 6,036, 6,651, 11,031 | 6,690, 9,937, 12,087 |
| A live write passes a run of grants | 62, 138, 67 | 5,459, 3,536, 8,985 |
| An edit does not cite a long run that has just come | 62, 139, 65 | 113, 163, 134 |

**Passing.** `Heads` now also gives the sender's heads without its closing run of grants and device records. A live write waits only for those, so it never passes a cut that was announced. One that arrives before the records that it cites waits in memory for 10 s.

**Citing.** Nobody can store a write before the records that it cites. So the first device to have the whole run made all the others wait for theirs.
For 30 s an edit is now stamped as if the run had yet to reach its author, which is a history that every peer must allow for anyway. It cites every cut, and whatever its author's level needs. Deletions, public versions, notes and keys cite everything.

We had guessed that only taking the run from relays could get below 5 s. The grants still take 10 to 11 s to reach everyone, but edits no longer wait for them.

On a link of 0.5 Mbit/s a write missed 1 s in a directed test. It was sent at once, and seems to have queued behind records that were already on their way. That test now uses 2 Mbit/s.

Still slow: a cut, horizon or group in or behind a long run. Writes then wait for all that is before it.

## A new key for 1,350 devices

Whoever makes a cut uploads an envelope for each reader. At 385 bytes each and 10 Mbit/s that is 450 ms, and the target for a delivery is 400. Of those bytes 176 cannot be packed: the addressee, the sealed key and the signature. They take 205 ms.

    go test ./sim -run TestDeliveryUnderNewKeys -v -scale 1 -absent 1260 -seed 1

It has 90 readers online, 14 writes a second, and six removals in 15 s.

| Each row adds one change | Delivered, p99 in ms | Saved, p99 | New keys | Frames, thousands |
|---|---|---|---|---|
| None | 624, 393, 498 | 189, 111, 163 | 13, 12, 14 | 263, 262, 297 |
| Runs of envelopes are packed | 400, 144, 351 | 178, 84, 142 | 8, 8, 9 | 59, 68, 69 |
| A writer that has the epoch waits for its envelope, 0.25 ms for each reader | 236, 135, 177 | 174, 91, 147 | 6, 6, 6 | 54, 65, 63 |

Above 2,000 devices a writer still gives up after 150 ms, so that its save is not late.

| Not built | Why |
|---|---|
| [Buckets](keys.md) | The gate could not withhold a bucket's key from one reader |
| Colleagues each seal a share | The maker does not know who is online, and one that fails leaves its share waiting |
| One signature for a run | It would save a third, and change a stored format |

## Work under the lock

These are single runs on three cores of a busy machine.

| Work | Cost before | Change |
|---|---|---|
| Describing a grant compared it with all its holder's others. The gate described all of a person's for each public item, and `can` walked every grant | With 30,000 grants to 18 people, 90% of all CPU. The median delivery took 64 s, and their cut 66 s | Grants with like terms are compared once. The gate and the search for absentees describe none. A space with no end date skips the walk |
| Each pending cut looked through all the others | 10,000 grants and removals had not reached seven simulated peers after a minute | One pass. They take 20 s, and the longest step 78 ms |
| Each device checked every author's right twice for each cut | 1.9% of devices' CPU with 280 people | Only those below the cut grant are checked. The gain was not timed |
| Each record made a device sort all members, to count them | 0.6% there | Counting stops at the number that matters. Not timed |

We expected the last two kinds to be most of the cost. With 280 people and 90 to 113 devices online the profile was flat: a device spent 14% on signatures and 14% in system calls.
The first row was found by accident, in a workload that had been scaled down badly.

With these changes that workload's median delivery was 62, 91 and 68 ms on three seeds, and the cut of the 30,000 grants was in force everywhere after 636, 1,215 and 703 ms. Only the first seed was run before them. Every check passed. But p99 delivered was 144 ms, 1,738 ms and never: on the third seed four writes counted as undelivered.
They were public, and the tool wrongly expected them on the devices of someone who reads only a group. A later run of that seed has none, and its records give four under the old rule.

Not mended:

- Each removal of a person touches all the grants that they ever had. 3,000 grants and removals of one person held the lock for up to 170 ms at a time, and that grows with their number.
- An erasure takes all its targets out of the index in one hold of the lock.
- A start without an archive serves no space until it has read the whole log.

## The whole workload

A space of 900 people, among 1,500 devices, ran once on each commit, on 32 cores that ran nothing else, with a round trip of 40 ms and seed 80817. Each commit built its own load tool, and f0de01ab has all of the rebuilt delivery.
Neither gave a report, so there are no latencies, and the target is not shown to be met. db50698 was stopped after 300 s and f0de01ab after 600.

| From the progress lines | db50698 | f0de01ab |
|---|---|---|
| Cores in the first 50 s | 9.8 to 13.3 | 8.8 to 11.3 |
| Once a host has been killed | 20.3 to 23.7 | 16.0 to 17.8 |
| After the wave | 24.8 to 25.7 | 22.5 to 25.0 |
| Deliveries a second after the wave | 2,400 to 3,900 | 7,600 to 14,600 |
| Memory, GB | 16 to 22 | 20 to 25 |

So CPU still doubles, and the rise begins with the kill. The first check of convergence took 244 s, and found a peer that was refused a saved version for want of read access. The rise has not been traced. [The refusal has](bugs/flat-refusal-while-behind.md).

## Again, with a quicker checker

Three runs of f44992f6, as above, with [members questioned at once](stock.md#the-time-that-the-questions-take). None passed. The first shared its host with other work.

| | Seed 80817 | 80817, with no kill | 80931 |
|---|---|---|---|
| Cores in the first 60 s | 10.5 to 16.6 | 9.1 to 14.3 | 10.1 to 22.2 |
| From 70 to 90 s | 17.9 to 22.8 | 19.5 to 23.3 | 17.9 to 20.4 |
| After the wave | 22.6 to 26.3 | 22.7 to 26.0 | 23.0 to 25.3 |
| Deliveries a second after the wave, thousands | 2 to 5 | 4 to 11 | 3 to 9 |
| Steady writes delivered, p50 and p99 in ms | | 120; 127,908 | 1,252; 200,152 |
| The wave's writes delivered, p50 in s | | 109 | 156 |
| Convergence after the load, s | | 108 | 183 |
| First pass of the checks, s | 305 | 106 | 186 |
| Report after, s | None in 520 | 399 | About 520 |
| Checks that failed | | `exact-holdings` | `exact-holdings`, `no-centre` |

**We were wrong about the kill.** CPU rises at the same time without it. Each grant sends a newcomer for a history that keeps growing, which may be the cause.
The second run again met the refusal for want of read access. That commit did not yet have the change that holds refusals back while records are on their way.

Smaller runs, of 180 to 900 devices on three cores, did not show the collapse, and their profiles were flat. With 180 devices and the full rate of writes, devices spent 18% on signatures, about 10% each in system calls and on the tool's event streams, and 7% looking for versions to settle.
With 720 devices online and few writes, a kill cost 0.7 of a core while the host was down.

One cost that grew with history was removed: after each write to a document with several heads, every writer walked a branch to look for an erased base. That was 2% of the devices' CPU, and is now done only in a scope with an erasure. The gain was not timed.
A profile of the whole workload, with `--profile`, is the next step.
