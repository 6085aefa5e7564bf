# Riding out lost packets, and fewer marks

## Lost packets

TCP hands over nothing behind a lost packet, so the echoes stop and the window shuts while the link has room. A path that has lately stalled now goes on at its measured rate, for up to 700 ms.
On the bench one mark in 25 waits 200 to 600 ms. Each cell is the share of the link that a backlog uses, and the queue in ms at p95.

| Design | 1 Mbit/s | 4 | 20 |
|---|---|---|---|
| Before | 0.69; 33 | 0.59; 56 | 0.59; 57 |
| The window widens at the path's rate while the oldest echo is overdue | 0.91; 44 | 0.86; 51 | 0.87; 50 |
| Each overdue mark counts as echoed | 0.96; 327 | 0.90; 376 | 0.85; 374 |
| **The same, with writes spaced at the path's rate** | 0.96; 54 | 0.89; 84 | 0.90; 87 |
| That, but one late round may shrink the window | 0.96; 33 | 0.83; 86 | 0.78; 91 |
| That, at 1.1 times the rate | 0.97; 69 | 0.89; 206 | 0.86; 157 |

In [schedule 866](bugs/slow-links-catch-up-late.md), two hosts share a downlink of 1 Mbit/s. It is now over nine tenths full, behind a queue that is mostly 100 to 500 ms.

## Marks

The aim was to cut pings and their echoes, a third of all frames in `TestDelivery/cold`. **That was missed.** These are pings on seed 1, one run each.

| Code | Pings |
|---|---|
| Before | 33,053 |
| With an early watch for jams, and the change above | 35,607 |
| Also fewer measured bursts of small writes, and no mark until a window is three quarters full | 28,138 |
| As kept: a milder form of the first of those, on a later commit | 35,922 |

Fewer marks in a backlog left the gauge and the brake short of readings, and cost about three points of the uplink with noisy echoes. That is in `experiments/lazymarks`.
Counting set-up too, two pings in five come from devices, to test or first measure a link. To do better, an echo must ride on other frames, or say when several marks arrived.
