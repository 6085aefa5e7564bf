# The rebuilt delivery on separate machines

## The question

On one 32-core machine, the largest spaces run only at a quarter of their rate, on links that the load tool emulates, and the peers compete for the same cores.
That leaves open whether the rebuilt delivery carries `largest-spaces.json` at its full rate, over the kernel's TCP and real 100 Mbit/s caps, with every check passing.
The smallest cluster that can say has a machine for each of the 64 community peers, since the caps apply to a machine, and 36 for the 1,800 devices.

`quarter-network.json` comes next, but only if this passes every check and is within twice its targets: a p99 of 400 ms when steady, and 1,500 ms in the worst event.

## Finding the faults

All of these are single runs of seed 54101, with a round trip of 40 ms and packets of 1,500 bytes. Hosts had two cores, and devices' machines three. Times are delivered, in ms, as median / p99.
From the second run on, every peer logged its estimate, queues and readers each second. That log found each fault below, and the reports alone found none.

| Build | Before any event | The wave | The heal | 99% current after it | Checks that failed |
|---|---|---|---|---|---|
| The rebuilt delivery, as it was | 776 / 16,969 | 3,891 / never | 56,005 / 126,641 | 137 s | `nothing-lost`, `exact-holdings`, `no-centre`. Only 83 summaries had been written when we fetched them |
| With [readers that stay](shared-relays.md), and [a mended load tool](stock.md) | 361 / 4,990 | 1,809 / 31,447 | 14,762 / 109,083 | 116 s | `exact-holdings` |
| With faults 1 to 4 mended | 284 / 1,978 | 511 / 1,621 | 6,150 / 137,135 | 105 s | `exact-holdings` |
| With fault 5 mended, and four cores for each host | 302 / 4,844 | 501 / 1,239 | 1,100 / 50,198 | 62 s | None |

Part of the second row's gain is the tool's: it had timed kept chunks too strictly, and had switched hosts off while other machines still checked.
A run takes 35 to 50 core-hours, so **the changes were not run there one by one.** The last column below has what each gains alone, in a test.

| | Fault | Change | Alone |
|---|---|---|---|
| 1 | With 100 readers catching up, a host's estimate swung between 86 and 158 Mbit/s, while it never sent over 98. Its queue stood in the sockets, and its relays were fed 14 s late | While echoes are uneven, a busy uplink's estimate stays near what it has lately sent | The worst estimate in `plateau_test.go` fell from 1.23 times the truth to under 1.15 |
| 2 | A host sent every reader's copy of a missed public version itself. A tenth of the writes to 100 readers cost more than feeding seven relays | Relays carry those that the records alone make due | Relays sent none of 2,600 copies, and now send over half |
| 3 | A late relay got no live write while it had a request queued. Its readers then asked for those writes too | A relay's feed waits for no request | It was sent 16 of 60 writes in 10 s, and now all |
| 4 | The only host on one side of the partition had 226 readers, and still 148 of them 50 s after the heal | A crowd goes back over 30 s, and not 120 | Not measured alone, and no test shows it |
| 5 | Each writer who had been sent a late version showed its receipt, and each receipt got a [verdict](verdicts.md), which every device stores. Hosts had 300,000 items queued, most of them verdicts | A device's receipt gets no verdict that only repeats enough others. It is still heard, and the first dispute is still signed | Five late edits among 64 writers got 321 verdicts, and now at most 80. On the machines, keys and notes fell from 571 to 62 MB |

A receipt without a verdict can be heard again after a host's restart. So in a large space, a late version can still turn into a disputed one then.

## Wrong guesses

- **That the hosts underrated their uplinks.** The median estimate was 99 Mbit/s. In a shorter run with no cascade, fixing every estimate at 94 half-way through made no visible difference to steady writes. The estimate errs only on a full uplink, and upwards.
- **That two cores are enough for a host's machine.** In the heal the busiest had no idle time, though the peer used 0.6 to 0.8 cores. Carrying the packets took the rest.
- **That a device need show a spare receipt only once.** A reviewer, a model, saw that the one host could be cut off. That part was taken out.
