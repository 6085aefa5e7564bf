# Four tests that had been weakened

**Found by** a model that read their history.

## Hosts that share carriers

`TestHostsThatShareCarriersComeToRest` had been given 220 s in place of 100. That hid a cycle: the best plan's number of carriers wavers with other hosts' loads, so every 30 s a host dropped one, moved all its readers, and set the others off.
The test now allows no move after 100 s. It was also played with other seeds:

| A carrier is dropped if the best plan has fewer, and | Seeds with a move after 100 s | Carriers in use |
|---|---|---|
| Always, as before | 12 of 12 | 78 to 87 |
| It is no slower | 9 of 12 | 84 to 101 |
| It has at least three fewer, or is quick enough | 8 of 30 | 86 to 102 |
| **It has at least two fewer and is no slower, or is quick enough** | 6 of 30 | 85 to 108 |
| It has at most half, or is quick enough | 0 of 30 | 86 to 108 |

The last rule lets twice the needed carriers see a space's records, and left the loads uneven with 4 seeds, where the chosen one did with 1. None was measured on real links.

## A capacity that is far too low

`TestAWronglyLowCapacityIsLeftWithinOneWrite` had accepted 0.2 of the uplink in place of 0.9. Three of its four cases missed, with 0.41, 0.71 and 0.32. That has since been [fixed](../sudden-fall.md#the-reverse): the next write goes at full speed in all four.
They once passed because the gauge presumed 100 Mbit/s, which is the test's own rate. That overflowed slower routers, and so did [going back to no pace](../pace.md#wrong-guesses).
One write of 44 KB is too short to prove that rate, and echoes that all come 40 ms later look like a queue.

## Edits in one place

`TestEditsInOnePlaceSendLittleAndLeaveFewChunks` had been given one fixed key. Over 150 keys the median save sent 1,424 to 1,756 bytes, two were over 1,700, and 32 to 44 chunks were left.
The key must be random, so that a host cannot recognize a text. The test now plays six keys, among them one of those two. One may go up to 1,800 bytes, and the limit on chunks is 50 in place of 60.

## The smoke test

`TestSmoke` is unchanged. Each write that was never saved must be excused by the schedule itself, a timeout never is, and 5% only caps the excuses. A workload that revokes authors in the middle of their writes cannot have them all saved.
