# What a seed costs, and what rare seeds found

A seed of `TestFaultSchedules` plays 14 schedules. It took 8.0 s of a core, so 3,000 took longer than all the other checks together.

## Where the time went

The profile is of 12 seeds. To be sure that no schedule changed, we compared each one's count of events, its last instant and its next random number, before and after. All 252 were the same.

| Waste | Share before | After | Change |
|---|---|---|---|
| The watch read every write from every host's disk twice a second | 15% | 1.6% | It asks again only after the host has reported something that could cost it an item |
| Every peer checked every signature | 10% | 2% | `identity.RememberSignatures` |
| Collecting garbage | 8% | 1% | The heap may grow fivefold. A process peaks at 460 MB |
| Formatting a trace that nobody printed, and hashing frames for one test | 4% | 0 | Only when asked for |
| A large frame was copied for each of its parts | 2% | 0.6% | Once |
| The disk in memory grew by a quarter at a time | 2% | 0.7% | It doubles |

Shares are of the old total. Together a seed takes 3.9 s. What remains is flat: the archive's real files are the largest part, with an eighth.

Remembering signatures is off in a real peer, which would pay for a hash and seldom gain. It would also flatter the load tool, whose peers share processes.

## Faults

**A pump that never ended.** A link reads an item from disk when its turn comes, and relied on a failed read to mark it damaged. An erased item was never marked.
So one that a host had asked for, and that was gone or rotten by its turn, was read again without end, on a whole core. Now every failed read marks its item.
The simulation hung on it, since no time passed. It now fails after 100,000 steps at one instant.
