# Two loops that fed on load

## The problem

On the whole network, the three largest spaces [had a median of 33 s](delivery.md#the-whole-network), with hosts' links never over 76% used.
The run's trace, drawn as one line for each reader and one column for each write, showed that hosts began by sending most copies themselves, and took a minute to recover.

A log of each community peer's state, once a second, then showed two faults on one machine. Both made a peer do less just when it had more to do.

## Hosts shunned their relays

The workload is largest-space-small.json, cut to 85 s: a reconnect wave at 15 s, and a partition from 25 to 65 s. Each row is one run of seed 601, on nine cores of a busy machine. The figures are p50 / p99, and rest on 15 to 33 writes each.

| Build | Delivered before any event, ms | While healing, ms | Current after the heal, s |
|---|---|---|---|
| `e90112a` | 1,144 / 6,930 | 18,744 / 28,187 | 30 / 33 |
| A relay is shunned only as an outlier | 320 / 1,882 | 3,523 / 20,913 | 14 / 23 |
| and a reader's backlog follows it to its relay, echoes are timed as they are read, and a quiet space believes no relay to be faster than most | 281 / 570 | 537 / 18,013 | 13 / 18 |

Seed 603 was worse on the next two builds, with 1.3 and 9.4 s at the median while healing. The second of those runs used all nine cores.

At first the hosts had shunned 9 to 13 of their 13 relays, both as the load began and through the heal. Those relays were idle, while 300 readers queued at each host. There were three ways to be shunned for 30 s:

- A relay took over 4 s to answer, as all do on the other side of a partition. It is now left out of the plan, still called, and used once it answers.
- A reader did not confirm its carrier within 4 s, as none does that is cut off. The reader now says itself which carrier failed.
- A reader missed a write that *another* host had hinted at, which its own host did not have yet. Only the primary's hint counts now, and any bytes from the carrier clear it.

Removing the host's timer broke something that it had hidden: a reader that came back to its primary was never handed out again. A review found that, and the host now forgets the carrier when the reader does.

## A busy machine throttled itself

With 1,220 peers on 14 cores, hosts took uncapped links for 3 to 8 Mbit/s, with 400 senders waiting, and set-up never ended. Late echoes look like a queue at any pace. A late timer also sent less than the pace, and that lower rate became the next estimate.

In the package's bench, 40 readers have a backlog on 100 Mbit/s. Each echo is late by up to the noise, and each tick by up to a quarter of it. The figures are the share of the link that is used, and the router's median queue, over eight seeds.

| Noise | `e90112a` | A fall must last 1.5 s | and late ticks are made up for, and probes grow with the jitter |
|---|---|---|---|
| 5 ms | 93%, 0 ms | 93%, 0 ms | 93%, 0 ms |
| 30 ms | 71%, 1 ms | 88%, 9 ms | 92%, 22 ms |
| 60 ms | 20%, 0 ms | 22%, 0 ms | 98%, 35 ms |
| 150 ms | 5%, 0 ms | 5%, 0 ms | 37%, 1 ms |

A reading is discounted by half of the jitter. With no discount the queue at 60 ms was 96 ms, and with all of it 200 readers at 150 ms got a quarter of the link. The price is a queue about as long as the noise, which delays writes that much anyway.
With that, the same set-up took 67 s.

## What a heal costs

One space of 480 devices ran on 27 community peers and 15 more machines, at the load for each relay of largest-spaces.json. Hosts used a quarter of a core. Their queues for each other held 200 to 460 messages for 10 s, since those shared a class with nine relays.
Meanwhile readers asked the other hosts for what theirs lacked, which sent 20 to 40 Mbit/s straight to them. So what another host lacks now has a class of its own, and a reader asks only its primary for 4 s. Those two were measured only in [the whole workload](delivery.md#measured).

With every device online, live writes took 50 to 90% of each relay's link. The backlog then needs about 48 s, and took 31 to 47. A large write that arrives meanwhile can wait 20 s on a relay, and the edits that build on it wait too.

## What failed

- The first such workload had 43 blobs a second for 22 relays. Live writes alone then need 94 Mbit/s of each, and nothing recovered.
- 2,400 devices in 300 spaces on 15 two-core machines starved those machines, as 2,572 devices and 60 hosts did 48 one-core ones. A connection's small packets cost a virtual machine more than its process shows.
- An estimate that is too high lasts until the link is full, if the peer only ever sends small bursts. The load tool's links are uncapped during set-up, so some relays drew too many readers for 20 s. A claim to be faster than most is now divided by 1.5, which only softens that.

## Wrong guesses

- That five hosts were too few, or that the one lock was too slow. Both may still be so on the whole network, but neither was the first cause.
- That shunning was rare, and so could be generous.
- That a median of five samples rides out noise. Three bad samples take 300 ms.
