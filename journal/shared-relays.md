# Several busy spaces on the same relays

## The problem

[The tree](stable-paths.md) had been measured with one space. On real TCP, with two spaces on 24 community peers and three cores, it collapsed. That run was short of CPU, so its times mean little, but its log showed two faults.
Readers changed carriers up to 600 times in 3 s. And half the peers left set-up believing that an uncapped link carried 2 Mbit/s or less, and a quarter of the relays then sat idle while others were full.

Three cores cannot play this shape on real TCP: they were full at 150 deliveries a second. So `TestSharedRelays` plays it in the simulation, with 300 readers in two spaces, on 22 uplinks that fall to 25 Mbit/s as the writes begin:

    go test ./sim -run TestSharedRelays -v -scale 1 -seed 2

## The first attempt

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

## Why that attempt lost, and what mended it

A phase's worst write is mostly chance. So these cells have the mean, p90 and p99 of all of a run's 350 or so writes, in ms. Runs are deterministic.
The faults were traced on seeds 3, 11 and 12, so only 13 is fresh.

| Step | Seed 3 | 11 | 12 | 13 |
|---|---|---|---|---|
| Before | 1,407; 3,579; 9,796 | 1,284; 2,765; 14,541 | 1,021; 1,889; 7,383 | 3,198; 8,764; 16,917 |
| The first attempt | 2,699; 6,518; 22,068 | 703; 972; 5,784 | 1,529; 4,058; 12,186 | |
| With faults 1 to 3 mended | 914; 1,872; 7,899 | 602; 834; 3,810 | 1,198; 3,374; 8,755 | |
| And fault 4, as merged | 1,024; 1,586; 9,351 | 590; 851; 3,527 | 822; 1,178; 6,393 | 957; 1,491; 5,918 |

A table of each relay's use, claim and bookings over time showed the first three.

1. **A full relay claimed 30 times its capacity.** Waiting for two measurements to agree was our own mistake: an unconfirmed capacity read as no limit, so the claim kept rising, and drew 64 readers. That rule is gone.
2. **An idle relay never said that it had room again.** It read its load only when a write came, and with no readers none did. It now looks every 500 ms while its last word would keep readers away.
3. **A host that knew only one full relay called no other,** since it presumed the rest to be as full. It served its readers itself for 17 s. It now presumes 15% at most. The loss of another host also has it test its relays.
4. **A version that fell into a change of carriers was taken for queued** while the primary was behind. Its reader asked 18 to 22 s later. It now asks 500 ms after the change.

The fourth came from a 12 s delivery in `relay_check.py 4102`. We played its shape in the simulation: hosts of 3 Mbit/s, and a relay that freezes for 6.4 s.
Over about 30 seeds, the worst write took 23 s with most of the first attempt switched off, 14 s with this fix added, and 3.4 s with everything. The real run's cause was not traced.

### What each part gains

Each row switches one part off in the merged code. Cells are the mean and p90, in ms. Any change sends a run down another path, so a difference on seed 13 alone is weak evidence.

| Without | Seed 3 | Seed 13 | Verdict |
|---|---|---|---|
| Nothing | 1,024; 1,586 | 957; 1,491 | |
| A write goes first for up to 1 s, and to hosts before relays | 1,320; 3,878 | 2,439; 7,912 | Gains on both |
| The pacer's pause and draining | 1,200; 3,546 | 1,337; 3,568 | Gains on both |
| Testing all carriers after a failure | 1,029; 2,048 | 1,933; 6,219 | Gains at p90 |
| A host's reserve, and forgetting a silent host's bookings | 1,052; 2,823 | 1,230; 2,158 | Gains at p90 |
| Listings for a crowd between relays | 986; 1,585 | 4,018; 6,195 | Prevents one collapse of 72 s |
| Faster failover | 886; 1,337 | 1,554; 3,614 | Mixed. Two directed tests show it |
| Patience with shapes and carriers | 908; 1,340 | 1,261; 3,461 | Mixed, and has a cost below |
| A window for live blobs | 1,007; 1,591 | 899; 1,159 | No gain shown |
| Keeping blobs whose listing is parked | 1,027; 1,586 | 957; 1,491 | No gain here. A directed test shows it |

### What it costs

`TestDelivery -scale 1 -pool` has one space on faster links. We ran it only after the merge, on seeds 21, 22 and 23, and **two of three cases are worse.**

| Case | Before | As merged | If a wider tree never waits |
|---|---|---|---|
| `burst`: p99, ms | 95, 97, 98 | 711, 490, 146 | 287, 109, 190 |
| `wave`: steady p99, ms | 234, 275, 231 | 293, 347, 269 | 340, 562, 328 |
| `wave`: until all have the backlog, s | 9.2, 8.3, 9.1 | 18.1, 11.6, 23.6 | 21.9, 4.9, 9.5 |
| `heal`: p99 as the partition begins, ms, seed 21 | 2,100 | 730 | |

With no patience, seed 21 gave 270 ms in the burst and 9.3 s for the backlog. So patience is part of the cause, and the rest was not found. The busiest uplink is fuller in each burst, which suggests a narrower tree.

### A relay that overrates itself

A quiet space ignores a relay's claim to be faster than most. Once writes begin, readers move once to such a relay, even for a small gain. So a relay that really is fast still gets its share.

A host whose carriers had most of its readers could never prove more than 35 MB/s, and so kept them on a link of 10 Gbit/s. One that has shown 200 Mbit/s with no limit found now plans with twice that, unless its audience needs carriers standing by.

## Real TCP

With the first attempt, the first 115 s of `largest-spaces-one-machine.json`, which is `largest-spaces.json` at a quarter of its rates and link speeds, ran once on 32 cores with `--rtt 40ms --seed 73302`. It used 11, and every check passed.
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
- **Letting missed blobs pass live writes on a relay,** one every 500 ms for each reader. On seeds 3, 11 and 13 the worst write fell from 10.7, 8.9 and 23.6 s to 9.9, 4.7 and 17.1. But the means were 956, 600 and 1,262 ms, and p90 doubled on seed 13.
  Letting them pass only late writes gave 918, 640 and 1,580.

`experiments/sharedrelays` has patches for that, for the confirmed capacity, and for the tree that never waits to widen.

## What is left

- The costs above.
- As a partition begins, the worst write takes 3.5 to 10.7 s. Relays are then full, and a reader's missed blobs wait there for as long as it has a live write queued: once for 16 s.
- A reader that gets a listing just as it reaches its relay can lose 1.2 s, until it asks again.
- When half of its relays were cut off, a host of the first attempt sent its readers 227 copies itself, against 113 before. That was not measured again.
