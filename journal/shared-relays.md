# Several busy spaces on the same relays

## The problem

[The tree](stable-paths.md) had been measured with one space. On real TCP, with two spaces on 24 community peers and three cores, it collapsed. That run was short of CPU, so its times mean little, but its log showed two faults.
Readers changed carriers up to 600 times in 3 s. And half the peers left set-up believing that an uncapped link carried 2 Mbit/s or less, and a quarter of the relays then sat idle while others were full.

Three cores cannot play this shape on real TCP: they were full at 150 deliveries a second. So `TestSharedRelays` plays it in the simulation, with 300 readers in two spaces, on 22 uplinks that fall to 25 Mbit/s as the writes begin:

    go test ./sim -run TestSharedRelays -v -scale 1 -seed 2

## Figures

Each cell is the range of p99 delivered, in s, over both spaces. A phase has 6 to 46 writes, so that is the worst write. Each row adds to the last, and was run once for each seed.
**No change was measured alone,** and changes to the feed came in between. From the fourth row on, readers start evenly spread over the hosts.

| Step | Seeds | The first 10 s | Steady | A partition begins | It heals | Moves |
|---|---|---|---|---|---|---|
| Before | 1, 2 | 6.0 to 14.2 | 1.1 to 4.2 | 4.1 to 11.8 | 3.9 to 17.7 | 1,631, 2,467 |
| A better shape must last 2 s; a doubted carrier gets longer; on a slow uplink a write goes first for up to 1 s | 1, 2 | 9.4 to 21.8 | 1.0 to 4.1 | 4.7 to 12.4 | 1.0 to 6.4 | 1,359, 1,302 |
| The pacer pauses while it measures a fall; a crowd between relays gets listings | 1, 2 | 6.9 to 13.4 | 0.8 to 2.7 | 4.7 to 17.0 | 0.9 to 17.7 | 1,388, 1,291 |
| A write stays live across a failover, and goes to hosts before relays | 1, 2 | 1.5 to 10.4 | 0.8 to 1.6 | 4.6 to 11.9 | 0.8 to 9.1 | 1,151, 1,165 |
| A reader tests its primary in a lull of 1.2 s | 2 | 6.7 to 8.5 | 0.9 to 1.0 | 2.2 to 9.6 | 1.1 to 1.2 | 1,229 |
| The host of a crowd keeps a quarter of its uplink from other spaces | 2 | 4.3 to 4.5 | 0.9 to 1.1 | 3.8 to 17.4 | 8.5 to 8.7 | 1,334 |

Steady writes and the start gained. **The tails around a partition did not.** These came last, from traces:

- A relay claims a capacity only once two measurements agree, and forgets the bookings of a silent host.
- Live blobs that come by a relay have a window of their own. One had waited 15 s for a window that a backlog had narrowed.
- Blobs that come while their listing is parked are kept. They were asked for again 4 s later.
- A crowd is one to which a write takes 250 ms, and not 100.

With those, **a fresh seed, 3, was far worse:** 4.6 to 7.2 s at the start, 2.0 to 5.0 when steady, 3.5 to 15.8 as the partition began and 0.8 to 23.6 as it healed.
The old code was not run on that seed, so we do not know whether the seed or the last changes are the cause.

## Real TCP

The first 115 s of `largest-spaces-one-machine.json`, which is `largest-spaces.json` at a quarter of its rates and link speeds, ran once on 32 cores with `--rtt 40ms --seed 73302`. It used 11, and every check passed.
Before the first event, delivery took 618 ms at the median and 5,679 at p99. The first 16 s were the slowest, and 4.1 of the slowest writes' 5.3 s went in the queue for the reader.
With the killed host included, p99 was "never", which was not traced. The median uplink was 46% used, and convergence took 24.5 s.

## The pacer

`go test ./internal/sync/uplink -run 'SuddenFall|FallBehind' -seeds 200` plays six cases on each seed. The limits were not changed.

| Step | Runs that miss a limit |
|---|---|
| Before | 47 of 600 |
| A trial lasts until its queue has drained; no probe passes behind a queue; the first after a trial is fast | 10 of 600 |
| Small writes slow down, and nothing probes, while a new jam drains | 4 of 1,200 |
| The pause, which leaves less to measure | 8 of 1,200, and two cases found too late |
| A delay that was watched counts as one that grew; a fresh capacity yields only to a long jam | 5 of 1,200, all at 5 Mbit/s |

## What failed

- **Going first for 1 s on every slow uplink.** An overloaded space then held up the others. A space that floods the uplink is still late after 300 ms.
- **Trusting a jam of over 1 s as a sample.** A passing delay then left the estimate low in 55 of 200 seeds.
- **Listings for a small crowd.** With 24 readers on 100 Mbit/s the worst write took 1.1 s, against 0.8 with pushes.
- **Ignoring a relay's claim to be fast while a space is quiet.** A relay that really is fast then gets too few readers. So one that overrates itself sixfold gets three times its share until writes begin.

## What is left

When half of its relays were cut off, a host sent its readers 227 copies itself, against 113 before, though from a different tree. The worst write took 790 ms against 750.
After a partition, trees are too narrow: three relays with over 20 readers each, beside idle ones. A reader can move three times in 2 s, and each move leaves requests behind.
