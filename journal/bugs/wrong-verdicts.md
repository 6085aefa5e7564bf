# Wrong verdicts on a departed writer's work

**Fixed, but for what is still disputed.** Found by the fault schedules, and by reading. Each cause that is fixed has a test that needs no seed.

## A saved write was called late

| Shown by | Cause | Fix |
|---|---|---|
| Schedule 563 | A host whose dismissal has been asked for has no grant to sign by. It judged its own receipt, could not vouch, and showed it to nobody. A hand-over that a roster began named nothing | Such a host shows its receipts as a device does. Every hand-over names what it holds, and a judge stores that before it confirms the items |
| Reading | A write that was made offline was called saved before anything on its author's disk showed that it had been sent | Its receipt waits for one mark and one fsync, which cover all earlier writes |
| Reading | A saver that had asked no host the time gave no signed receipt | It gives one with no date |
| Schedule 2935 | "Late" took two measures that were meant to err in opposite ways. But a reading is an upper bound, which allows too much for a fast clock, so both erred the same way | A date also has a lower bound, for 8 bytes |
| Schedule 20886 | A voter's clock was wrong only in the run that voted, which misled both measures | One measure must be from that run |

## A late edit counted

| Shown by | Cause | Fix |
|---|---|---|
| Reading | With no lease, a peer took itself to have every confirmed cut | Such a space renews as any other, and only serves without it |
| Schedule 20303 | The saver had never compared its clock with a voter's, which was 30 s ahead and 2% slow. The faces put the edit first. The offsets did too, by 87 ms, once the case had been heard long enough | The lead must exceed [what the two can have drifted](#clocks-that-drift-together) |

## A write was disputed though its order could be known

| Shown by | Cause | Fix |
|---|---|---|
| Schedule 1355 | One of two hosts saved it, and the other's vote was lost. A later change of hosts made the saver's word too little | A date says that its host has pledged no next roster. The hosts cannot then have changed without it |
| Schedule 1517 | Both other voters had left, so their clocks could not be compared again | The judge uses its last comparisons, at the worst drift |
| Schedule 20124 | A date that was worked out after the write came was only in memory | It is stored once its author is cut |
| Schedule 370 | A dispute became final when its judge restarted, though votes were still to come | It is heard again on a new vote |
| Schedule 40173 | A lone host's lease began as it took in the removal. Storing its first vouch then dropped the dates that the lease had followed, before they had become evidence | No date is dropped while records are being applied |

## A device called itself current without a version

| Shown by | Cause | Fix |
|---|---|---|
| Schedule 1799 | A leaving host erased first and could sign no report, so a newcomer got neither the version nor the reason | Only a host that can report goes first |
| Schedule 20525 | The device had refused the version for want of room. Its acknowledgement was lost, so the host took the version to be on its way and left it out | "No room" makes the sender forget what is in flight |
| Schedules 754 and 40045 | A learner was sent items without their blobs, and was a host when it came to them. It asked for them whole, but counted the comparison as done. So did a device whose listing had a damaged signature | Turning such an item away puts the scope's comparisons with all hosts in doubt |

I also suspected an item that is dropped while a late cut is undecided. With the votes held back, a device still stored it, because a host names the void records before it sends them.

## Clocks that drift together

If a saver had never compared its clock with a voter's, the judge took what the two differ by now for the most that they can have drifted. That is no bound.
In `TestClocksThatDriftTogetherGiveNoWrongVerdict` they are 8 s apart at the removal and agree at the heal. An edit from 3 s after the removal counted, and one from 3 s before was late.

| Option | Result |
|---|---|
| Always allow for the worst drift | Safe, but it disputes ordinary saved writes. Three cases of `TestAColleagueSavesOnlyWhatCameBeforeTheRemoval` failed |
| Measure the rate after the heal, and work back | Not built. A clock that is being steered stops drifting once it is right |
| The judge remembers the range of each clock's lead, over all connections of a run | Safe. But if the range began after the vote, it allowed the worst drift up to the hearing, so the doubt grew while the clocks were being watched. Schedules 220, 756 and 1036 disputed saved writes |
| The worst drift until the range began, and the range from then on | Chosen. It mends 756. A first answer that was held up counts as a later one, or drift could hide in its width |

So after a restart of the judge or of either clock's host, a write is disputed within a fifteenth of the time for which nobody watched, even if the clocks agreed all along.
No judge can do better. In `TestAWriteWithinTheUnseenDriftLooksJustLikeALateEdit`, a saver is cut off until 30 s after a removal.
In one history its clock is right, and it saves 1.08 s before the removal. In the other its clock is behind and gains 5% until the heal, and it saves 0.4 s after. The judge's dates, votes and comparisons are equal to the nanosecond.

The simulation's check was wrong here, as 220 and 1036 showed. It worked out its margin from the clocks' true drift, which no peer knows.
For a saver that had not compared all the clocks, it now adds a fifteenth of the time until some host had, by the frames.
That host is one that gave a verdict on the write, as it stood then, or one that is running at the end. So a restart after a verdict excuses nothing.
Of 880 writes in 160 schedules that it required to count, it now lets 7 be disputed, and none of those is.

A clock that drifts away and back between two comparisons leaves no trace in them.

## A saver that is replaced before it is heard

`episode_check.py` with seed 7105 leaves a write disputed that was saved 2 s before its author's removal. I took it for the drift above, and was wrong: 2,000 simulated runs of that shape disputed nothing, with either allowance.
On real processes it showed in two runs of two. Logging each hearing showed a date that was 2 s before every vote, by every clock. But the author and the saving host were cut off together for 14 s,
and the other hosts had replaced that host meanwhile, since the driver shortens the day that they usually wait.

Nobody else had the write, so its only evidence was signed by a host that had lost its seat. Take a second history, in which the author edits after her removal and the dismissed host signs a receipt with the earlier date.
Every remaining peer gets the same bytes at the same moments. To count the first is to count the second, and then whoever holds a dismissed host could undo any removal. [Run keys](../run-keys.md) now part the two, if the removal came before the replacement.

## A lone host

It [disputed what it had saved while unproven](lone-host-disputes-its-own-order.md), and [voted twice after a rollback](rolled-back-lone-host-votes-twice.md).
Letting its vote date no cut from before its proof was tried for the second. That disputed an honest write after any restart.

## Two more disputes

In schedule 1201474 a colleague's date has only the clock of a host that is then dismissed, and one voter's clock is an hour slow. Using the judge's last comparison with that host did not mend it. The date now stands if it agrees with the judge's clock and with the claim.
In 631683 a host stored the write under a removal that turned out void, and so gave it no date. A host now dates such a version too, and shows the date only if the version came before every cut that stands (`TestAWriteThatAHostStoredUnderAVoidRemovalIsInTimeForTheRealOne`).

## What was not built

- **Dispute all that is not proven late.** A write that nobody saved has no date to prove anything by, so every offline edit of a removed person would lock a document, those in old stores too.
  Instead each peer that knows of a saving keeps its word until a judge has it. A saved write can now be late only if both its author and its saver lose theirs.
- **A host says that it lags until an erasure is reported.** An erasure can wait for a salvage without end, and no device would be current meanwhile.

## What the check still excuses

It no longer excuses a judge's restart. In these cases it asks only that the write is current or disputed, since the peers see the same as for a late edit.

| Case | The history that looks the same |
|---|---|
| The saver is dismissed before it is heard (seed 7067) | A dismissed host signs an old date for a new edit |
| The saver had restarted and was not yet a witness, and no clock helps (seed 607) | It had confirmed the cut, and was rolled back |
| The one voter restarted before its clock was compared (seed 910094) | Its clock was set ahead for that run |

An erasure may also stay undone if its author and all the hosts that carried it out have left, even if one is appointed again. That host comes back empty, and its old report could have been signed after its dismissal.

In 840 schedules, 25 of 1,858 writes that were saved before a removal were disputed, and none was late. Of 233 that were signed after one, 43 were disputed and none counted.

A host that had just come back could hold a lease before the others' votes had reached it, and then disputed an edit that was 3 s late: 3 of 624 runs of a folder's test on busy cores.
Letting a later verdict end a dispute would give one signer that power. So the host waits up to 5 s for the votes of those that it reaches (`TestALateEditIsNotDisputedForVotesThatAreOnTheirWay`).
