# New terms are not a removal

A grant cannot be edited, so terms that give less are a new grant and a revoke of the old one. The rules could not tell that revoke from a removal.
So it fenced off its holder's removals, made them late, killed the invitees that it had not seen, and ended the wait for a device that had not heard of a shorter lease.
The new grant, in turn, looked like a fresh decision to let someone in, and could beat a removal that its signer had never seen.

## Options

| Option | Why not |
|---|---|
| Guess that a revoke is a replacement when a later grant to the same person survives it | It changes the answers of released rule sets, and a real removal of one of two grants looks the same |
| Keep the old grant live, and cap it with a record | Every tally, key and proof of a write reads a grant's level. It was too much to change safely |
| Make only a shorter last day no cut at all | It leaves history, the right to invite and lower levels as they were |
| Have the owner's device grant again to invitees that it finds dead | Their copies are deleted meanwhile, and an automatic grant can undo a removal |
| Spare every child that the replacement had not seen | Its holder could go on inviting by the old grant for ever, with an old past, even after her removal |
| Put the old grants in the new one's `list`, with no flag | Released sets refuse such a record, and their pinned cases showed it. So the grant sets `heritable` |
| Tie every second grant to the first | Someone with two independent grants would lose both when one inviter is removed. Only terms that give less are tied |

## What was chosen

Both records say what they are (rules 24 to 26). The mark is on the grant too, since a peer can hold the grant without the revoke.
What the holder signs by the old grant meanwhile hangs on the new one. Only a cut that has seen the replacement can end it that way.
That keeps "does this cut kill that grant" a function of the two records and their pasts, which the fence needs if peers are to agree.

Invitees that the replacement had seen are listed, as before, and do not hang on the successor. Otherwise any admin who may revoke a reader could, by that, end the admins whom the reader had once let in.

## What is left

- If the new grant is killed by a cut that had not seen it, such as its signer's removal, the replacement is late. Where it is not void, its holder is out and shows in the review of late cuts. Until an admin agrees to it or removes her, what she signs by the old grant stands.
- New terms do not put someone beyond a removed admin's reach, as a fresh grant does. A late cut of the old grant ends the new one too. With hosts that cut is void, and without them it stands until a review.
- An admin who is lowered to a writer who may invite loses her crossing removals, even of her own invitees. A remove by an admin's grant reaches other people's invitees too, and she could claim any past.

## Checks

The checker's model has the three rules, written as plain recursion. It is compared with the product on hostile random histories, in two orders of arrival.
That found one difference, where a replacement killed its own successor. The model was wrong.
