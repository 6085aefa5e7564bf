# The steady tail

## The problem

On the quarter network, before any fault, p99 delivered was 1,542 ms in one run and 2,058 in the next, for writes of up to 64 KiB. The limit is about 200. Uplinks were half used.

## The trace

The second run kept the route of every write: 163 machines, the kernel's TCP, caps of 100 Mbit/s, a round trip of 40 ms, seed 5501. Each slow write is put down to the sender of its longest leg, by what that machine did in those seconds.
It **lost packets** if it sent over 60 segments again. A healthy one sends one to three a second. The rows are tried in order, so a peer that lost packets may also have had too many readers.

| The sender of the longest leg | The slowest 1% | Over 400 ms, in the first 10 s | From 10 to 30 s | From 30 to 90 s |
|---|---|---|---|---|
| Lost packets, with an estimate over 97 Mbit/s | 26% | 34% | 62% | 51% |
| Lost packets, with no estimate yet | 16% | 24% | 0 | 0 |
| Lost packets, with a lower estimate | 44% | 18% | 8% | 4% |
| Had an estimate under 75 | 2% | 6% | 3% | 0% |
| Sent it only when asked | 3% | 2% | 2% | 1% |
| Sent 20 copies or more | 2% | 3% | 10% | 25% |
| Any other queue, or the link | 8% | 4% | 10% | 15% |
| A device: signing, the upload or keys | 0 | 9% | 4% | 4% |
| Writes | 186 | 597 | 607 | 911 |

Half of the writes that took over a second were made in the first 10 s. Keys after a removal, returning readers and large writes hardly show. The third row is probably what the first two leave behind, since it is nearly all in those seconds.

| A peer's estimate, Mbit/s. The caps carry about 95 | None | 80 to 99 | 100 to 109 | 110 to 129 | 130 or more |
|---|---|---|---|---|---|
| Seconds of all 88 peers | 141 | 4,644 | 1,600 | 594 | 198 |
| Segments sent again, a second | 380 | 10 | 81 | 171 | 350 |

Three smaller rigs gave the causes.

- **The load tool's own links** drop nothing. With `experiments/trees/steady-tail.json`, which has 20 community peers and 570 devices, 21 of the slowest 43 writes waited in the queue of a host that served their readers itself.
- **`experiments/trees`** plays the whole quarter network over package `tree` in ten seconds. It has perfect estimates and no TCP.
- **`experiments/testbed`,** with 10 community peers, 300 devices and queues of 100 ms, showed the same estimates and losses as the machines.

## Cause 1: hosts kept 40 to 85 readers, beside relays with room

Two mistakes made every relay look slow. A peer that had called relays for any space kept a quarter of its uplink in reserve, and in a whole network nearly every peer has.
And a host counted its other spaces as a delay to its carriers' copies, though those go first. One write then took a host up to 300 ms to send, and all its spaces waited.

Now only a crowd that its host could not serve alone gets a reserve, and the delay is counted once. These are the model's figures for 60 s, in ms, on seeds 5501 and 2.

| | p90 | p99 | p99 of larger writes | Moves after the first 20 s |
|---|---|---|---|---|
| Before | 254; 255 | 465; 473 | 3,454; 1,648 | 1,117; 912 |
| The reserve alone | 221; 222 | 349; 345 | 1,359; 1,161 | 1,538; 1,571 |
| The delay alone | 246; 240 | 443; 398 | 1,631; 1,425 | 2,037; 2,241 |
| **Both** | 205; 206 | 300; 299 | 1,055; 986 | 1,863; 2,148 |
| The reserve, and a quarter of the weight for other spaces | 203; 202 | 308; 299 | 1,073; 929 | 1,039; 1,095 |
| The reserve, and the mean wait of an M/G/1 queue as the cost | 201; 202 | 295; 295 | 1,081; 899 | 1,567; 1,400 |

The lower weight leaves readers on a relay that has become busier, which a test forbids. The queue's formula is steep near a full uplink: trees never came to rest there, and a burst used two relays of ten. Ignoring chance bursts in the gauge of traffic gained under 5 ms.

On the load tool's links, in one pair of runs, p90 fell from 388 to 284 ms and p99 from 1,287 to 1,032. After the first 10 s, p99 fell from 1,151 to 418.
**It costs** twice as many moves of readers, 4,363 against 2,143, and 6% more bytes on the uplinks.

## Cause 2: estimates that stayed too high

A quarter of the peers were over 100 Mbit/s at any time, some for a minute. There were three reasons.

1. **A dead zone.** A sample more than 12% below the estimate did not enter the median, and counted only towards a fall. Any reading within 12% ended that fall, and short bursts give such readings. So 107 to 120 lasted. An even sample down to 1/1.4 now enters the median, twice.
2. **Few samples.** A probe that fell on a short burst put the next off for 2 s. It no longer does until two samples have agreed.
3. **Lost packets said nothing.** A full router's queue stops growing, so probes pass, and each loss looks like one busy receiver. The kernel's count of bytes sent again is now read at each echo. If what was written near the capacity lost far more than the rest, the estimate gets a ceiling, which doubles in 45 s.

These are from the package's own model, with a router that drops, writes to 5 to 60 readers, and 10 or 20 seeds. Each row adds to the last.

| From an estimate of 1.18 times the uplink, with a queue of 100 ms | Mean estimate in the first 15 s | In the next 30 s: mean; the worst seed |
|---|---|---|
| With lost packets only, of which there are hardly any | 1.17 | 1.11; 1.20 |
| No dead zone | 1.13 | 1.03; 1.09 |
| Probing until two agree | 1.11 | 1.02; 1.06 |
| A low sample counts twice | 1.06 | 1.00; 1.06 |

With a queue of 20 ms and a start at 1.3, the ceiling alone took the bytes sent again after the first 15 s from 5.9% to 0.3%, and with 5 ms from 25% to 0.8%. Where 4% of all packets are lost anyway, it cost up to 12% of the estimate.
That was before it came to ignore two packets for each echo. Only Linux has the count.

## Cause 3: the first seconds

- **Low first guesses.** At the start, 43 peers had an estimate, and over half of those were under 25 Mbit/s. A crowd of starting devices had given them. Readers went to the peers with none, which sent unpaced. A relay that had called itself narrow got no writes, and never spoke again.
  A guess under 40 Mbit/s is now forgotten after 8 s without traffic, unless samples have borne it out. A relay reports again when its reading rises, and is wary only of a rise from a capacity that was borne out.
- **Unpaced floods.** A peer with no estimate wrote up to 3 MB in 100 ms. Small writes now run about 1 MB ahead of what has been seen to leave, and no more. On a fast link, the first larger fan-out waits a round trip.
- **High first guesses.** A provider's limit lets a short burst through at once, and peers began with up to 398 Mbit/s. A first capacity is now at most 1.4 times what has left beyond such an allowance.
  In the model, with an allowance of 25 ms, the worst of 40 fell from 4.1 times the uplink to 1.4, and the bytes sent again in the next 5 s from 5.1% to 2.3%. A bound of 1.2 failed two tests.

## Together

The new builds also have that day's changes to the order on an uplink and to backlogs, so these figures are not of this entry's changes alone. Times are delivered, in ms. Each cell is one run.

| On the testbed, 50 s | Seed | p50 | p90 | p99 | p99 after the first 10 s | Packets dropped |
|---|---|---|---|---|---|---|
| Before | 5; 6 | 177; 168 | 577; 477 | 2,994; 1,715 | 1,210; 857 | 12,360; 23,356 |
| After | 5; 6; 7 | 150; 156; 153 | 245; 251; 264 | 928; 419; 574 | 280; 323; 359 | 4,795; 2,763; 3,379 |

Earlier single runs, on a busier machine, had a p99 of 1,619 and 4,652 with cause 1 mended alone, 4,790 with the first form of the ceiling, and 1,113, 3,638 and 734 on the way to this build.
Three more ran while the machine was full, and all collapsed: one with cause 1 mended alone, and two, which were worse, with a new gauge. The package's model with late and stalling echoes shows no such difference, but no run settled it.

The quarter network ran once more, with all but the bound on high first guesses. Its machines were others.

| Before any fault | p50 | p90 | p99 | Writes over 400 ms: in the first 10 s; from 10 to 30 s; later |
|---|---|---|---|---|
| Before | 160 | 440 | 2,058 | 597; 607; 911 |
| After | 153 | 305 | 1,026 | 380; 305; 329 |

## What stands in the way of 400 ms

- **The first 10 s** have 110 of the 194 writes over a second, and 98 of those came from a peer that was losing packets. 66 of the 88 peers began with no estimate. After 20 s, p99 is 637.
- **One machine** had up to 89% of its CPU withheld, and hosted the largest space. It was on the route of 62 of the 70 later writes over a second, and of all 19 while a host was killed. Its estimate fell to 8 Mbit/s each time, and took seconds to rise.
  Without its routes, p99 after 20 s is 508, and 435 at the kill. Nothing takes its readers off such a host.
- **Estimates are still too high at times.** After 45 s, about a tenth were over 100. Of the later writes over 400 ms, a quarter came from such a peer as it lost packets.
- With perfect estimates and no TCP, the model of the trees gives 300.

## What failed

- **A ceiling from the queue,** judged like the losses. It took 400 ms of full sending to see one, so it hardly helped: 1.19 against 1.22 in the first 15 s. It lowered the estimate by 15% under random loss, and failed two tests of busy receivers.
- **A ceiling from losses of the unpaced start.** On the testbed it held one peer at 55 Mbit/s for 40 s. Losses now count only from 1.4 s after the last unpaced write.
- **Probes that ignore the ceiling** lost packets themselves, and so renewed it for ever.
- **A first flood of 512 or 768 KiB.** The write that should start the pace then gave no reading.
- **Forgetting every guess.** A right one of 100 Mbit/s went too.
- **Starting the pace at the first heavy loss.** With a queue of 100 ms the model lost 3.4% in place of 3.7%. It is `experiments/trees/losses-start-the-pace.patch`.
