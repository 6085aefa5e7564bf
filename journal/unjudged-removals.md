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
- A removal that only its removed signer brings is not taken at all, or he could do that at will. It is then not listed for review. What he wrote after signing it cites it, so that stays on his own device, which does not finish its hand-over.

**What is left.** A removal is still void if it was confirmed without hosts, and the retiring device gave the space hosts before it signed the retirement, and neither it nor they had the removal.
To those hosts it looks like a thief's record with an old past. The colleague's own vote, from before it heard of the hosts, could tell the two apart. That is not built.

**Tests** are in `sim/unjudged_test.go`. Its eight cases of a removal that must stay all failed before.
