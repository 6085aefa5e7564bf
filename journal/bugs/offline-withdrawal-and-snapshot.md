# A snapshot undoes a withdrawal that no other peer heard of

**Found by** reading, when [restores](R1-restored-inviter.md) were fixed. **No design removes it.**

## Two histories

| Step | First | Second |
|---|---|---|
| 1 | A laptop makes an invitation, and is shut down. Its disk is snapshotted | The same |
| 2 | It stays off | It runs with no network, and its user withdraws the invitation. The snapshot is put back |
| 3 | Someone accepts. The laptop starts, online | The same |

At step 3 the disk has the same bytes in both, the clock shows the same time, and every other peer has seen the same messages. So any program does the same in both.
In the first it must let the person in: [an acceptance completes when the inviter's device returns](../../docs/reporters/sharing.md), and a source who waits for that has nobody to ask. So it does in the second.

## What was considered

| Idea | Why it does not help |
|---|---|
| Pause every invitation at each start and wake, until the user keeps it | Only the user can tell the histories apart, so this is safe. But it breaks the promise of the first history, whenever a lid has been closed |
| Keep a counter of starts with the home peers, or sign off with them | Step 2 reaches nobody, so they hold the same in both |
| Have the hosts keep the list of open invitations | The same |
| Refuse to withdraw while offline | The link would then work with no snapshot too |
| A counter in a TPM or in firmware | Not every machine has one that a program may write, and a virtual machine's goes back with its snapshot |

So such a withdrawal is never reported as confirmed: the command exits 3, and says to go online first. Any restore that does leave a trace pauses the invitation.

## A fault that the argument turned up

The argument holds only if "confirmed" means that another peer has the withdrawal. A home peer that refused the person's list, for lack of room, counted as having it, and the command exited 0.
It no longer counts. The test is `TestAListThatTheHomePeerRefusedIsNotCalledPublished`.
