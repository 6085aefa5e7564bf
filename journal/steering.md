# Steering: which relay takes which readers

## The problem

The three largest spaces have about 300 readers online each, and each reader takes about 3 Mbit/s. That is half of all the uplinks of
largest-spaces.json's 64 peers. A relay with 17 readers is quick, and one with 30 has a queue that grows without end. Fifteen hosts choose
among the same relays, with no agreement between them, and each knows the loads as of a moment ago.

In 0.3.0 each host took relays in a fixed order, and a space got more full hosts as its traffic grew.

## What was tried

Each row is one run on 100 machines, on a seed of its own, of largest-spaces.json with no events, for 39 s (the first for 130 s).
The load goes from nothing to its peak at once, so these mostly measure a cold start. They are p50 / p99 delivered, in ms.

| Design | Delivered | What the trace showed |
|---|---|---|
| Each host jumps to its best plan, by the relays' spare uplink | 1,191 / 15,210 | All chased the same idle relays. One relay saw 150 different readers in 28 s |
| One move, or one swap of a whole carrier, about once a second | 379 / 11,743 | Two hosts swapped to the same relay, which went from 12 readers to 30 |
| and the new uplink controller, and no host as a carrier | 467 / 9,817; 1,277 / never | Hosts took their uplinks for 19 to 52 Mbit/s as the load began, and two stayed at 15 and 27 |
| and the table of wants | 440 / 10,115 | Two thirds of the late copies had waited in a relay's queue. Relays began with 8 to 40 readers, and a quarter had none |
| **A new carrier gains its readers a few at a time, and quiet spaces spread out** | 287 / 2,100 | The overloaded relays were those that had overrated their uplinks, at 126 to 210 Mbit/s |

After the last row, a fall in a relay's estimate is believed at once, and a host gives one carrier two new readers a second at most.
Those two were measured only together with everything else, in [the whole workload](delivery.md#measured).

`go -C experiments run ./steering` plays the planner alone, in a second. An earlier form of it gave what each part gains.
The figure is the seconds for which a relay was over 85% full, summed over 49 relays and a minute.

| Planner | Overloaded | Busiest relay as the writes begin | Readers moved |
|---|---|---|---|
| Swaps, with loads asked for every 2 s | 112 | 161% | 2,389 |
| Swaps, every second | 57 | 161% | 1,528 |
| Small steps | 25 | 154% | 523 |
| and quiet spaces count each other's readers | 8 | 98% | 698 |
| and a spare carrier only if it is clearly better | 6 | 98% | 462 |
| and two new readers a step at most | 4 | 96% | 465 |

Smaller steps come to rest later, which made it matter [when a carrier is dropped](bugs/lax-tests.md).

## Wrong guesses

- That the best plan is worth going to. It is best only until the other hosts do the same.
- That wrong estimates of capacity explained the tail. They explained one run. Splitting the late copies by the node that held them showed relays with right estimates and too many readers.
- That a quiet space's small reservation would spread those who stand by. It was 0.03% of an uplink for each reader, and a move needs a gain of 30%.
- That only the primary's hint should count against a carrier. A reader that heard first from its standby then never left a relay that dropped everything.

## Not built

Steering by backlog: in a heal the relays in use are full for 6 to 10 s while others idle. One planner for all of a space's hosts. Relays that feed relays.
