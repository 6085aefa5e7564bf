# Wrong verdicts on a departed writer's work

**Fixed,** but for [two schedules](#still-open). Found by the fault schedules, and by reading. Each cause has a test that needs no seed.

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
| Schedule 20303 | The saver had never compared its clock with a voter's, which was 30 s ahead and 2% slow. The faces put the edit first. The offsets did too, by 87 ms, once the case had been heard long enough | The lead must exceed what the faces differ by, or any drift |

## A write was disputed though its order could be known

| Shown by | Cause | Fix |
|---|---|---|
| Schedule 1355 | One of two hosts saved it, and the other's vote was lost. A later change of hosts made the saver's word too little | A date says that its host has pledged no next roster. The hosts cannot then have changed without it |
| Schedule 1517 | Both other voters had left, so their clocks could not be compared again | The judge uses its last comparisons, at the worst drift |
| Schedule 20124 | A date that was worked out after the write came was only in memory | It is stored once its author is cut |
| Schedule 370 | A dispute became final when its judge restarted, though votes were still to come | It is heard again on a new vote |

## A device called itself current without a version

| Shown by | Cause | Fix |
|---|---|---|
| Schedule 1799 | A leaving host erased first and could sign no report, so a newcomer got neither the version nor the reason | Only a host that can report goes first |
| Schedule 20525 | The device had refused the version for want of room. Its acknowledgement was lost, so the host took the version to be on its way and left it out | "No room" makes the sender forget what is in flight |

## Still open

These two failed among 2,250 further schedules, and did so before the fixes too. Neither is traced.

| Schedule | What its frames show |
|---|---|
| 40045 with erasures | A learner that had a preview becomes a host, asks for the versions, and is sent them. It says that it is current 22 ms later, and has not stored one of them |
| 40173 with erasures | The colleague who saved four writes is removed before their author. The only host had restarted, and weighs no receipt of its own. They end up set aside |

Replay one with `go test ./sim -run TestFaultSchedules -first SEED -seeds 1 -frames -v`, with `HARBORLINE_SHOW_KNOWN_FAILURE=1` set.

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
