# A retirement gives no access back

**Problem.** A laptop removed Sam, a colleague's device had that, and `revoke` exited 0. The laptop was lost and retired from a desktop that had not heard of the removal.
The desktop's vote made the removal void, and Sam read new work. So it went with a lone host that was lost with the laptop: its replacement voted the same way.
The cause is that voters who never had the chance to see a removal could call it void.

| Option | Result |
|---|---|
| Make the owner's device a host | The lost laptop is then the host too, which is the second case above |
| Believe whichever came first by a clock | A thief sets his clock |
| Let any member's vote uphold a removal | Not built. The retiring device would hold the removal void until that vote came, and might serve the removed person meanwhile |
| Judge by the hosts that the removal cites | A thief cites the space's first record, when it had none |
| **Leave it in force where nobody can judge it** | Chosen |

**The rule** is in `Book.beyondJudging`. It goes by the space's state and by the retirement, and not by the hosts that the removal cites. It covers only records that an admin can undo by letting someone in again.
Late changes of owners, hosts or the lease stay void, and so does a record that would end a grant which an admin has kept. A verdict that is stored stays.

**What it costs.**

- A thief who reaches a member who has not heard of the retirement can keep a colleague from reading until an admin rejects that. Nothing is deleted.
- A removal that only its removed signer brings is not taken until it is shown to be void, or he could do that at will. What he wrote after signing it cites it, and waits with it.

## First hosts that never had the removal

The desktop could also give the space hosts, and then retire the laptop. To those hosts the removal looked like a thief's record with an old past, and it was void.

| Option | Result |
|---|---|
| Each member votes on every removal while there are no hosts | Not built. Every peer would have to keep and pass on a second vote of each member. A host that got the record ahead of that vote would void it for a while |
| Leave every such removal in force | A thief could cite an old past for ever |
| **Wait for the votes that devices cast on hearing of the first hosts** | Chosen, in `Book.mayPredate` |

Those votes existed already, and a removal of anyone from that time is pending until they are all in. So a thief's record stays in force only if it arrives while his retirement is still shown as pending. No message is new.

## A removal that nobody received

It was first kept out for good, so its device never finished its hand-over. Taking it as void, and reviving it on a colleague's word, was rejected: whoever it removes may sign records meanwhile, and a graph with those cannot be revised.
Now an owner's device asks every member's device whether it has the signer's removal (`replicate/canvass.go`). An answer follows all its sender's records, and a device that has that removal takes no such record from the signer. After the last answer it votes the record void, and only then takes it. So the vote travels ahead of the record.
The wait lasts until each member's device has been online, or is retired. The answers are in memory, so a restart asks again. It costs one `Check` for each member, and nothing in any other case.
Where a recovery key gave up the hosts, the record is still kept out. A former member calls only hosts, and a host cannot call devices.

## Why a late removal cannot always be void

Without hosts, a removal is confirmed once the devices in reach have it. Take an owner and Ben on one side of a partition, and Ada and Cam on the other. The owner removes Ada, and Ada removes Dan. Both are confirmed.
Either may have come first. If every machine reboots before the sides meet, each device has the same bytes and the same readings of its boot clock in both orders, and a wall clock may be wrong.
In one order Dan's removal was signed after Ada's was confirmed, and should be void. In the other it was confirmed first, and to void it gives Dan new work. So a rule must fail in one of them, and the refusal is the error that an admin can undo.

Confirming an admin's removal only once every member's device has it would close this. But one phone in a drawer would then keep every such removal pending, and the thief would be stopped no sooner. The same two orders exist where lost hosts were replaced, and there nobody is left to wait for.
Only that last case has stood. Without hosts, the argument [was refuted](limits-tried.md#those-that-were-refuted).

**Tests** are in `sim/unjudged_test.go`. Each case of a removal that must stay failed before, and so did that of the removal that nobody received.
