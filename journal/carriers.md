# Carriers: spreading readers over uplinks

[Delivery in the largest spaces](delivery.md) later gave relays a cache and built pieces, and [steering](steering.md) replaced the way in which they are chosen.

## The problem

On capped links the slowest writes waited behind their own copies. In real-links-small.json they had 47 readers on one
host, which took 188 of their 318 ms, while the median host used 17% of its uplink ([links](links.md)). Placement could
only add full hosts. That takes an owner's device, copies the whole space, adds a vote to the lease, and is never undone.

## The options

`go -C experiments run ./fanout` is a queueing model of real-links.json's steady phase, with the product's placement and
planner. It has no TCP, CPU, disk or catch-up, so it is optimistic. Only the last row was built in the product.
The figures are p99 delivered in milliseconds. "Full" means that some uplink was asked for more than it has, and the queue grew without end.

| Design | A twentieth | Whole network | Twice the rate | Hosts of 20, 100 and 180 Mbit/s | Stored copies | Voters in the largest space | Peers with its graph |
|---|---|---|---|---|---|---|---|
| Hosts by the first rule | 248 | 431 | full | full | 3.7 | 32 | 32 |
| A full host for 8 readers | 230 | 393 | full | full | 4.6 | 45 | 45 |
| and a tree among them | 229 | 315 | full | full | 4.6 | 45 | 45 |
| Readers pass writes on | 224 | 378 | full | full | 3.7 | 32 | 32 |
| The other hosts carry, by load | 227 | 358 | 797 | 1,092 | 3.7 | 32 | 32 |
| Relays too | 199 | 286 | 601 | 936 | 3.7 | 32 | 85 |
| and ten hosts at most | 199 | 278 | 650 | full | 3.4 | 10 | 55 |
| **and no narrow primary** | 199 | 278 | 650 | 269 | 3.4 | 10 | 55 |

- **Full hosts** are chosen before the load is known, so some uplink always gets several busy spaces.
- **Readers** have ten times the hosts' capacity together, but one copy takes 38 ms at 10 Mbit/s, in which a host sends ten.
  The model takes them all to be reachable, and does not choose by load. They would also see each other's addresses.
- **Relays** cost 3.4% more channels, and 23 more peers that know the largest space's graph and some of its readers' addresses.
  The pool is 64, but a relay hears of a space only when it is called.

Even the model misses 250 ms on the whole network, and 500 ms at twice the rate, where a few uplinks are still asked for too much.
The largest space has 360 readers and 1% of the writes, and each of its writes crosses three hops of about ten copies.

## Why a relay stores nothing

A relay with a copy would have to fetch the space before it was of use, and to be trusted about what is current. Instead the reader
keeps its host for everything but the bytes of live versions, and the host hints at each one, as in Plumtree. The rules for
receipts, comparison and freshness did not change, and a relay that fails or lies can only delay a write. The price is that
catch-up stays on the hosts, which is why they are still added for traffic.

Each host decides for its own readers, since it alone knows them and its queue. Nothing is agreed between hosts.
The directory carries no load: it changes in seconds, and placement is for months.

The grant is a `hold` grant with a mark, so no rule changed. Letting hosts grant relays would need no pool, but a host could then choose who sees the graph.

## Measured

Steady writes up to 64 KiB, p99 delivered in milliseconds, at a 40 ms round trip.

| Where | Released | Uplink scheduler alone | Carriers alone, told the capacity | Both |
|---|---|---|---|---|
| real-links-small.json, first 70 to 90 s, one busy machine, one run each | 326 | | 276 | 235 |
| real-links.json at a tenth, 70 machines, kernel TCP, before the first event | 1,016 | 910 | | 739, 808, 753 |

So the target is met on modelled links and missed threefold on real ones, for a reason that has not been traced. Cold connections were
suspected, but an initial window of 64 packets took only 67 ms off the p99.

With and without carriers on one commit, one run each on the 70 machines, the p99 before the first event was 784 and 884 ms. After the reconnect wave
carriers did harm: 59 writes took over 5 s, against 9. A reader then waited 5 s for a hinted version whenever its carrier's connection was busy, with any space.
It now waits 1 s. That this was the cause is an inference.

## The first verdict: off

A second comparison on one commit gave 858 ms both with and without carriers, and 26% more traffic from hosts with them. With carriers a check failed in
both comparisons: `no-centre` in the first, and in the second `no-side-door`, once in 1.2 million sends, where a peer sent an item that it had never stored.
So carriers were switched off for a time.

## The second verdict: on, narrowly

[BBR's pacing](real-links.md#the-tail-traced) had hidden any gain. A relay that is made a host with versions still queued sends what it never stored: the simulation reproduces that, and such a relay now drops them.
That it was the failure above is an inference, since no history was kept. The failure of `no-centre` came from the host that had talked itself down to 1.5 Mbit/s.

On the testbed at `--scale 0.05`, from 15 to 30 s and from 30 to 42 s, p99 delivered was 325, 281, 354 and 311 ms without carriers, and 298, 271, 259 and 266 with them. Those are two runs each; a third pair on a starved machine is left out.
The median is about 3 ms slower with them, and hosts send 6% more copies. The gain is small because placement already gives busy spaces more hosts. It is larger where the audience is large and the hosts are three.

`experiments/passing` times only the copying of a 44 KB write to 90 readers, on the testbed. These are the second of two rounds, on a busy machine. In the first, under a load average of 300, the four middle rows were in another order.

| Design | Ready after | p50 / p90, ms | Besides |
|---|---|---|---|
| One host | | 423 / 426 | |
| Three hosts | | 221 / 226 | |
| Readers pass writes on too | | 210 / 223 | Needs hole punching, and shows colleagues' addresses |
| Five more full hosts | 19 s, for 30 MB each | 198 / 208 | Five more copies and votes, and an owner online |
| **Five relays** | 1.6 s | 203 / 214 | |
| Relays, passing on each 11 KB as it comes | 1.4 s | 217 / 238 | Would send what is not yet stored whole |

The differences among the spread designs are small, so their other costs decide. Passing on pieces gained nothing here, and was not built.

## Wrong guesses

- That a full uplink could be priced by a floor on its spare capacity. All overloaded carriers then looked alike, and at twice the rate the model's p99 was seconds.
- That a slow host need only hand its readers out. It is also slow to hand a write to ten carriers, so devices must leave it.
- That a measured capacity could be used as it comes. Readings of a 100 Mbit/s link ranged from 60 to 300 and each swing moved readers; in a reconnect
  wave one host read 1.5 for most of a minute. Capacity is now smoothed, and a host that was fast needs two minutes to count as narrow.
- That a missing write is the carrier's fault. When the host was behind, readers left their carriers and asked the host, which sent 4,397 copies
  where 2,730 would do. A host now hints only at what the carrier has. That in turn left readers waiting 6 s for a carrier beyond a partition, until the host tested it.
- That a relay could pass records on like any member. One that is not in use hears of no removal, and would pass on what a removed member gave it.
- That waiting 30 s before taking readers back was free. In `peak.json`, on uncapped links, hosts that were short of CPU during the set-up read their uplinks as 20 Mbit/s and called carriers.
  Over 1% of deliveries then kept the extra hop, and p99 was 66 to 68 ms in nearly every second. Readers now come back as soon as the estimate has doubled.

## On fast links

`peak.json` for 30 s at 40 ms, on a quiet machine, in turn with 0.2.0. Every check passed. p99 in ms.

| | Saved | 0.2.0 | Delivered | 0.2.0 |
|---|---|---|---|---|
| Before readers came back at once (`7d073bec`, seed 11) | 53; 59; 78 | 55; 60; 53 | 67; 62; 66 | 55; 61; 53 |
| After (`f04b50bf`, seed 23) | 66; 83; 81 | 63; 56; 71 | 67; 61; 67 | 57; 51; 53 |

So the change did not move the whole run's p99. The extra hop now lasts for the first 4 to 14 s, where it lasted throughout, and for 3 s in 0.2.0. The seconds after that have a p99 of about 56, against 51.
Saving follows the disk: fsync took 15, 32 and 30 ms at p99, against 12, 9 and 35. Hosts use 17% more CPU.

## Not built

Relays that feed relays, which the largest spaces would need at twice the rate. Weighing a hop by its connection's window. Forgetting the records of a space that a relay no longer carries.
