# Records and keys travel once

When three hosts got 30,000 grants at once, writes took a minute to arrive, and about 1 GB of records was sent. A device's primary and its standby each sent it the whole run, and it passed the run on to its other host and to its relay.

The figures are from [the simulation](delivery-benchmarks.md), where a seed replays exactly. It has no TCP and no CPU time, and none of this was measured on real links.

    go test ./sim -run TestDelivery/grants -v -scale 1 -seed 1

## The roofline

25 devices lack the grants. Three hosts and nine relays can each send 40 Mbit/s. A write that cites the grants cannot be stored before them.

| A grant takes | From one host | From three | With the relays, which need a copy each |
|---|---|---|---|
| 316 bytes, as stored | 47 s | 16 s | 5.4 s |
| 105, packed | 16 s | 5.3 s | 1.8 s |
| 96: its signature and its audience | 14 s | 4.8 s | 1.6 s |

## What each change gains

Seed 1. Each row adds one change to those above it, and only the first was measured alone. The writes are those of the 10 s after the grants arrive.

| Change | Records sent | All have the grants | Delivered: median, worst | Saved: median, worst |
|---|---|---|---|---|
| None | 1,056 MB | 64.4 s | 59.7, 62.8 s | 0.09, 0.3 s |
| Runs are packed | 349 | 20.7 | 23.1, 27.7 | 1.0, 7.8 |
| A host offers a device a long run by its heads, and the device answers one host at a time | 151 | 13.5 | 7.4, 10.6 | 6.8, 10.5 |
| Each device takes it from the host that a hash names | 145 | 9.8 | 4.3, 6.9 | 3.2, 6.8 |
| Hosts offer runs to hosts and relays too | 132 | 8.1 | 2.7, 5.2 | 1.5, 5.1 |
| Devices do not echo them to hosts or relays | 90 | 8.2 | 2.8, 5.3 | 1.5, 5.2 |

Those rows used S2. The result, with DEFLATE, on seeds 1, 2 and 3:

| | Before | After |
|---|---|---|
| All have the grants | 64.4, 57.4, 58.6 s | 8.0, 7.5, 8.6 s |
| Delivered, median | 59.7, 56.2, 56.8 s | 2.6, 2.1, 3.8 s |
| Delivered, worst | 62.8, 85.8, 84.5 s | 5.1, 7.1, 8.5 s |
| Saved, worst | 0.3, 1.6, 1.8 s | 5.0, 6.2, 8.4 s |
| All have the cut of those grants | 60 ms | 60 ms |
| Delivered after that cut, worst | 0.14, 16.8, 23.7 s | 0.11, 0.14, 0.09 s |

**The worst write misses the aim of 5 s.** On seed 1 the hash gave the hosts 11, 9 and 5 devices, and one host also filled three relays.

**Saves are slower while a run arrives.** A device now knows that its host has records which it lacks, so the gate holds its writes. One of those records could be a cut.

## Packing

Bytes for each grant, and the time to pack a frame of 64.

| | As it is | Without the ID of the record before |
|---|---|---|
| Snappy | 147 | 112, in 22 µs. All had the grants about a second later |
| S2 | 142 | 106, in 7 µs. It is deprecated |
| DEFLATE, taken | 140 | 105, in 38 µs |
| Zstandard | 136 | 102, in 37 µs. It would be one more decoder that strangers can reach |

Frames of under 16 records go as they are. At first the bound was 4, which moved the set-up of every simulated story by about 2 ms, and two tests that send no records in their measured part then failed.
The bound hides both, and mends neither. `TestReconnectCostFollowsWhatIsMissing` allows 100 bytes, and gets 104 if both hosts' `Clock` fall in its window. In `TestADeviceOnASlowLinkGetsEachLargeItemOnce`, one large item came twice.

## One key after a cut

A cut reaches the writers before its maker's envelopes do, and each that wrote in between made a key too. Now a writer in a scope of over 96 devices waits up to 150 ms. `TestDelivery/wide` has six cuts. Seeds 1, 2 and 3:

| | Before | With all the changes |
|---|---|---|
| New keys of the space's own scope | 10, 7, 6 | 6, 6, 6 |
| Keys sent during the removals | 9.5, 6.5, 4.8 MB | 5.0, 5.0, 4.8 MB |
| Records sent | 13.6, 13.4, 14.0 MB | 9.2, 8.8, 9.0 MB |
| Saved, p99 | 87, 100, 106 ms | 100, 95, 94 ms |
| Delivered, p99 | 225, 216, 180 ms | 151, 195, 209 ms |

An earlier build with the same wait made 7 on seed 1, so one key is usual and not certain. Among thousands of readers the envelopes take seconds. A wait that long would break the 250 ms in which the next write must be saved.

## What failed, and what was not built

| Idea | Outcome |
|---|---|
| Deal the devices to the hosts in turn, in `experiments/recordsource/dealt.patch` | We took the uneven hash for the main loss. Dealing took 9.4, 9.0 and 9.1 s, against 8.2, 7.8 and 9.1 |
| Keep for each channel which records are second-hand | A stranger's channels then held 66 MiB, over the 64 allowed. It is kept for the space |
| Announce heads in place of a few records too | Not built. Heads and their landmarks are larger than a cut, and with one host dead the cut would take a round trip more. So short runs still come twice |
| Take runs from relays | Not built. The device must check each piece against an ID that its host has named, and hold the pieces that come early. It is the only way below 5 s |
| Let a write cite older heads, and pass the grants | Not built. Gate rules 3 and 4 forbid it, since nobody knows what a record is before it has come |

## The sizes at which records travel once

[Two hosts](../docs/reference/protocol.md) send a device each new record, so one dead host delays no **cut**, which is a record that takes access away.
A long run of records, over 64, travels only once: the hosts announce its heads, and the device fetches it from one at a time. For over 1,024, each device picks that host by a hash.
