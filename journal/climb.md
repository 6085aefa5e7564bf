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

## Against the release

0.5.0 and this version ran in turn on the same machines, on three fresh seeds, each with its own load tool. Hosts had four cores. One more run was void before it began, since a machine was lost.
The older tool times kept chunks more strictly, and expects public versions on members of only a group, so **some of its tail is its own.** Its medians and checks are the better comparison.

| Seed | Version | Delivered before any event | All steady | The kill | The wave | The heal | Steady p99 saved | 99% current; all | Failed checks |
|---|---|---|---|---|---|---|---|---|---|
| 54201 | 0.5.0 | 776 / 2,319 | 1,026 / never | 354 / 2,229 | 1,383 / 6,464 | 9,817 / 99,739 | 1,410 | 75; 101 s | `exact-holdings`, `no-centre` 46 times |
| | This | 245 / 1,670 | 276 / 33,051 | 279 / 1,755 | 611 / 2,390 | 4,172 / 34,737 | 238 | 50; 64 s | `no-centre` once |
| 54202 | 0.5.0 | 649 / 4,844 | 1,057 / never | 486 / 1,704 | 957 / 2,537 | 11,626 / 64,376 | 624 | 70; 71 s | `no-centre` twice |
| | This | 273 / 2,018 | 320 / never | 233 / 496 | 407 / 5,297 | 9,624 / 43,238 | 270 | 52; 53 s | None |
| 54203 | 0.5.0 | 1,067 / 45,444 | 1,468 / never | 938 / 1,827 | 2,614 / 21,333 | 25,772 / 64,376 | 800 | 71; 108 s | `exact-holdings`, `no-centre` 4 times |
| | This | 308 / 2,366 | 350 / 29,041 | 224 / 440 | 553 / 5,245 | 8,712 / 40,732 | 314 | 54; 90 s | `no-centre` once |

Hosts used the same CPU, and 30% less memory. Devices used 10% less CPU, and 12% more memory.
**Some figures are worse.** On 54202, the wave's p99 doubled, and 63 writes counted as never delivered, against 47. On 54201, the first document after the heal took 24 s at p99, against 2.
On 54203, p99 delivery during the partition was 51 s against 17, and a save took 17.9 s, which was not traced.

**We did not go on to the quarter,** since this step neither passes every check each time nor is within twice its targets. All these runs took 520 core-hours.

## What bounds it

With every device online, live writes take about two thirds of the 64 uplinks. A partition of 45 s leaves roughly 100 Gbit to send, and the spare third takes about 45 s over that.
So community peers alone cannot meet the target of 20 s. Devices sent only 7% of the backlogs, since few announce an address.
The largest space's relays also run fuller than the rest, at 85 to 90 Mbit/s after the wave, beside others at 40 to 50. And the host of a partition's crowd sends every listing itself: one had 25,000 queued, and fed its relays up to 45 s late.
