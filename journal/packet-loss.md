# Packet loss, and starved machines

One run with 1% loss had a p99 of 1,275 ms saved and 4,743 ms delivered, and failed two checks. Another without loss failed five.
All runs here are real-links.json at `--scale 0.015` with a thirtieth of its preloaded documents, on `experiments/testbed`, on one busy machine.

## The failed runs

The whole workload with 1% loss passed every check before anything was changed. So the run was starved on purpose: for about its first 55 s all its processes had one core, and they need over three.
That gave the failed run's signs. Hosts sent 3% of their uplinks, and the median save took seconds. Their paces meanwhile were 63 to 400 Mbit/s on four hosts of five,
so the estimate of the uplink, which had been blamed, was not the cause. They sent at full speed within seconds of getting their cores back.

| Check | What became of it |
|---|---|
| `no-centre` | Failed again, in a partition that began as the starvation ended. The listed authors had no host in reach. The checker counts on the lease that they should have renewed just before; that they had not is inferred |
| `exact-holdings`, `same-answers` | Passed when starved. Both failed in a run at twice the rate on 50 Mbit/s, whose backlog outlasted the checks' minute. The checker then questions peers whose records are still changing |
| `nothing-lost`, `full-cascade` | Not reproduced. The old run had peers that were not running at its end, and questions that timed out. On several machines each judges its own peers, so "on no connected permitted peer" means on none there |

No wrong answer was found. `TestStarvedSchedules` looks for one in the simulation: every peer is frozen for nine tenths of the time, on top of the usual faults. 1,200 seeds passed.

## The tail

| Cause | Remedy | Effect |
|---|---|---|
| The load tool stalled a lost packet for as long as its connection's dial had taken, which can be a second | It takes the quickest dial to that machine | This was the authors who "sent twice": 6% of them after a slow start, and 1 to 2% otherwise |
| Nothing follows a write's last packet, so its loss waits for TCP's timer of 200 ms and a round trip | `TCP_RTO_MIN_US` of 50 ms | Alone on 120 connections, p99 of a write went from 258 to 160 ms. Without loss it sent nothing twice. It needs Linux 6.15 |
| An author allowed its host the time of one part at 1 Mbit/s, before it tried the standby | It uses the path's measured rate | In the simulation a stalled save of 20 to 50 KB went from 320-343 ms to 208-232 |

A small packet after each write would show the loss on any system. It was not built: it costs a packet for every copy, and does not help when the repeat is lost too.

| p99 saved / delivered in ms, steady, 1% loss | |
|---|---|
| Before, with the tool's fault | 284 / 543 |
| With the tool mended, without the two remedies | 281 / 587 and 233 / 520 |
| With both | 224 / 374, and 240 / 423 in a whole run |
| With the timer alone and the tool's fault, after a starved set-up | 412 / 1,421 |

The last whole run passed every check. Its wave (270 / 1,144) and healing (553 / 1,144) were worse than the first run's (262 / 643 and 407 / 753), on a busier machine.
Three more runs did not finish their set-up, and one lacked some machines. The devices' losses are the tool's, which cost a round trip and never a timer.
The simulation's losses stall a connection for 200 to 600 ms, so a slow link there is still idle for part of the time.
