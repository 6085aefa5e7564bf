# What many quiet spaces cost

## The problem

A network of 7,500 small spaces, 30 hosts and 3,600 devices took 24 cores, and twice the writes added only two. The aim was 10. That has not been reached.

All figures here are from a twelfth of it on real TCP: 625 spaces, 10 hosts and 300 devices, at 40 ms on three cores of a busy machine. The full size was not run again.
With writes, grants and churn, hosts took 1.24 cores and devices 1.03. With almost none, they took 0.77 and 0.27, and in a second run 0.78 and 0.29.

I had guessed that scans were most of that. The hosts' profile under load is flat:

| Cause | Share |
|---|---|
| Go's scheduler, sleeping and waking | 19% |
| Collecting and writing messages | 14% |
| The load tool's delay line, with the socket writes | 10% |
| Ticks, of which scans are about half | 8% |
| The checker's question for `status`, every 2 s | 6% |
| Signatures, handshakes, mail, garbage | 4 to 5% each |

So a wake-up costs more than the work that it is for. With `GOMAXPROCS=1`, the quiet hosts took 0.58 cores.

## What each change gains

Each row is **one run**, and adds to the row above. Two runs of the old code differed by 2%.

| | Hosts' cores | Devices' cores |
|---|---|---|
| Before | 1.24 | 1.01 |
| No scans | 1.19 | 0.97 |
| Routine comparisons in rounds, which is not in the product | 1.02 | 0.99 |

**No scans** is three changes, which were not timed apart. The profile bounds each:

- Spaces and links keep their deadlines in a heap. Each tick had read every space twice, and each flush every link: 3% of the hosts' time. That cost grows with the square of a host's spaces, and a host has three times as many at full size.
- A space is inspected each second only while it owes something: under 1%. In all the directed simulation tests, a temporary check found no space that owed something and was not being inspected.
- The search for new hosts decodes a device's links only when a space is not current: 3% of a quiet device.

**Rounds.** A scope that has changed is compared again after 20 to 40 s, and each such comparison has its own timer and packet. `experiments/upkeep/comparisons-in-rounds.patch` sends all of a link's together.
That redraws every node's jitter, which made several simulation tests fail in turn. The patch also mends two faults that this showed:

- A write waited out its backoff, though a restarted host had become willing to save it. That is [fixed](bugs/write-waits-out-its-backoff.md).
- A reader whose downlink was full of its relay's feed took its host for stalled, and so lost its place in that feed.

`TestReadersAreNotSpreadFromAnUplinkThatIsSeenToBeFast` still fails with it. A host that has spread its readers sends bursts too small to prove more than 34 to 40 MB/s, which is just where the tree would take them back.

## An idle device

It still uses about 270 B/s in 11 spaces, against an aim of 60. [Pings and renewals](upkeep.md#an-idle-device) are all of that. Two designs were worked out and not built:

| Design | By arithmetic | Why not |
|---|---|---|
| Choose primaries so that few hosts cover all a device's spaces | About 100 B/s | Colleagues are then on different hosts, so most writes take another hop |
| Ping only with renewals while nobody uses the device, and test the links before the next answer | About 90 B/s | An open web app or a synced folder is always using it |
