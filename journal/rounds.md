# A reader that falls behind takes writes in rounds

Live delivery keeps state for each late item: a row on the reader, a place in a queue, a hint from the standby. In a trial that kept thousands late, looking over that state took a quarter of the devices' CPU and over a third of the hosts',
and about half of what devices verified was parked, and much of that dropped. A comparison needs none of it. So a reader with many late writes turns the pushes off, and compares until it has caught up.

The reader decides, since only it knows how late a carrier's writes are. It first tries its standby for 3 s as usual, so a slow primary alone does not lead to rounds.
It ignores what has yet to reach its carrier, because rounds would take more of an uplink that is already short. Small items go whole and without a preview: listing them first, and describing their heads again and again, cost more than it saved.

## Options that were tried

In the simulation, 12 readers on 1 Mbit/s got 100 writes of 1.5 KB a second for 30 s, and their primary was down for 12 s of that. The links allow 16 s to catch up.

| Option | Seconds to catch up, by seed | With real processes |
|---|---|---|
| Neither rounds nor any of these | 121, 92 | Collapsed |
| Long queues made harmless: no asking for what is in line, parked items kept, lanes taking turns | 67, 37 | Collapsed, even with no previews or listings: the tables and queues used up the CPU |
| The host drops a queue that is 2 s old, and compares | 64, 64, or 43, 40 without previews and listings | Not run. It cannot see a carrier's queue |
| Rounds | 46, 45, 47, 42 | Recovered |

Not asking for a hinted item while earlier ones still arrive cut second copies further, on top of rounds. It was left out, because a reader with a poor path to its primary would no longer turn to its standby.

Holding writers back in place of rounds was [tried before](bugs/L3-burst-collapses.md), and delays saves without making delivery sooner. It now follows only once most readers take rounds.
