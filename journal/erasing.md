# Erasing and thinning

## The problem

A file that named a source could not be taken back: `rm` writes a deletion, and every peer keeps every version. The editor adds a version every
300 ms, so the same lack made a day of typing cost hundreds of megabytes on each peer. Three things make removal hard here.

1. It cannot be undone, and a signature does not say when it was made. A removed admin can sign one "before" their removal at any time.
2. A later version names its parents by hash, and reuses their chunks by item and position. Hosts cannot see which.
3. Peers that were away hold the old items, and offer them in every comparison.

## Where the order lives

| Option | For | Against |
|---|---|---|
| An authority record | Confirmation and review exist. Records go first | Every member sees it, also of a closed group. It can never be dropped, and thinning would add a hundred a day to the graph. Once in the graph it must count, so a colluding member could pass in a late one |
| An item of the scope (chosen) | Only holders see it. It can be held and have no effect | Needs its own rule for when it counts |

Only the second was built.

## When it counts

"The signer is live when it arrives" differs from peer to peer: one that has not heard of the cut would destroy what the others keep. A lease is
not enough either, since it may be 60 s old. So a host waits until a majority of the hosts have given it their records *after* the erasure came.
That is the lease's own renewal, asked for at once, and costs one round trip. Any cut that was confirmed before is then known. The host destroys its
copy and signs a report, and every other peer acts on a live host's report. The same reports tell the eraser who is done.

An admin's report stands in for the signer, so that a new host can still carry out an erasure whose signer and first hosts are all gone.

The eraser hides the targets at once and keeps their bytes until a host has acted. Destroying them at once was simpler, but a refused erasure would have
cost a copy, and the eraser could not have salvaged for a version that it had not seen.

## Shared chunks

| Option | Why not, or why |
|---|---|
| Write the later versions again | Changes their IDs and authors |
| Have each version list the blobs that it uses, and let hosts collect | Shows hosts where each edit falls, is long for large files, and old versions have no list |
| Strip blobs from an item in place | Items would come in partial forms, in the store and on the wire |
| Copy the blobs still in use into a new item (chosen) | An item is whole or absent. Parts that are wholly in use stay, so the copy is small |

The order lists each target's ID and parents, 34 bytes for a save in a run. Later versions are linked past them, with their depth unchanged, so every peer still picks the same current version.

A writer's word that they salvaged everything cannot be checked by a host. So hosts refuse a writer's erasure once anyone else has written to the document after its first target, and every
device checks its own person's versions before it destroys anything.

## What the simulation found

Each of these was a wrong guess, and each showed up within a few thousand fault schedules.

- "The author of a concurrent version will salvage for it." A write was saved on a host that was cut off, the others erased its base, and the author was then removed. Such a host now
  waits 5 s for a writer, and then keeps every blob blindly. Those blobs have no keys, and an admin's device trims them.
- "The eraser can tell whether the hosts will agree." The rule uses the order of arrival, which differs. An erasure that current hosts have held for 20 s without acting is withdrawn.
- "Once someone has seen to a version, it is safe." Two erasers, each unaware of the other, took different ancestors of it. Each erasure must now spare it, and a late salvage copies all that it borrows.
- A removed device waited for ever for a receipt for an erased version. It is now told that the item is gone.
- A version that came back from a withdrawn erasure kept a link to a parent that another erasure had taken.

## Thinning

Grouping by spell alone lets a hostile writer blank a story with a save dated inside the spell, and have an admin's device thin the honest text. Comparing texts would bound the harm,
but not end it. The rule chosen is that only its own author's next save, with no other parent, supersedes a save. The cost is that two people who type at the very same time keep many of their saves.
That rule has since given way to following who typed each byte: see [old spaces](old-spaces.md).

The marks that say which writes are saved were about 200 bytes a save, more than all the rest. They are now replaced by one summary every 512 marks.

## Measured

All on one machine of 32 cores that other work kept at a load of 70 to 230, one run each, so times are rough. "Released" is commit 6bdd7a6.

| | Released | Now |
|---|---|---|
| A `put` of 2 TiB | Stored 367 MB in the 2 s before it was stopped | Refused in 30 ms |
| A `records import` of 560 MB | Refused after 20 s and 1,026 MB | Refused in 25 ms; from a pipe in 2.1 s, with 33 MB |
| The owner's store after 400 and 2,000 grants and removals of one person | 3.5 MB and 68 MB | 0.94 MB and 4.7 MB |
| `log` of 200,000 versions: first output | 3.7 to 5.2 s | 41 to 64 ms |
| The same: all of it | 3.8 to 5.4 s, with the peer at 598 MB | 6.5 to 10 s, with the peer staying at 219 MB |
| A host's store after 96,000 saves of a 27 KB story (simulated, `-typing-hours 12`) | Not run | 3.5 MB; the author's 4.1 MB |
| The time for 2,000 such rounds | 64 s | 22 s; 4,000 take 60 s, and leave 9.3 MB |
| An admin joining 2,000 groups, from the grant to reading the last | 3.5 s | 3.0 s, which misses the aim of 1 s |

The grants were quadratic because each listed every earlier remove of its person. Cutting with `revoke` records instead would have needed no new field, but a revoke does not beat a grant
that its signer has not seen. So past eight, a grant has one flag that means the same as the list. The time for a round still grows with their number, since the person fetches the scope's history each time.

Later, on real processes with three hosts, each run beside the other version's on one busy machine. The figures are the bytes in the owner's log. A store may also reserve up to 32 MB that it has not written.

| | Released | Now |
|---|---|---|
| 400 grants and removals | 3.5 MB | 0.99 MB |
| 4,000 | 268 MB, in 264 s | 9.6 MB, in 92 s |
| 9,600 saves of a 28 KB story | 54 MB | 13.5 MB, and 0.53 MB once thinned |
| 96,000 | 1,133 MB, and 336 MB in another run | Not reached: 43,515 saves took 15 minutes, and left 2.3 MB once thinned. Simulated, 96,000 leave 4.1 MB |

The released figure varies with the size of the chunk that is typed in. These saves came as fast as the API took them, so they were one spell and none was thinned while
they came. Each save reads the history that is not yet thinned, which is why they slowed. At a typist's pace that history is under 3,000 saves.

## Versions that the eraser had not seen

At first such a version was "exposed" until anybody said that it was spared, and two could say so without knowing: a host that had copied blobs blind, and an author
20 s after failing to find a blob. A colleague's version on top of it was not exposed at all. The timer was there because an exposed version held up all its author's later writes.
So a rename with no bytes anywhere was called saved. A device that had heard of the erasure also destroyed blobs that a colleague's saved version needed, if it had no room to copy them.

| Option | Why not, or why |
|---|---|
| The author erases what it gives up | Still a timer, and it destroys a write whose blobs are on a host that is away |
| Keep erased items for as long as any unseen version is held | One hostile or broken version keeps the erased names and keys for good |
| Have versions list their blobs | Rejected above |
| Doubt, worked out from the items held, that only a writer who has found every blob ends (chosen) | It needs no timer for safety. Later writes are judged on their own, so nothing has to be given up |

Only the last was built. With it goes one rule for every peer: an erased item's blobs are not destroyed while a version in doubt may need them, unless they have a blind copy.
That replaced separate rules for hosts, authors and hand-overs. It also made it safe for an admin to collect another device's abandoned parts.

## Parts that only an erased version named

A long version names its last part, and each part the one before. A later version reuses them and names only its parent. With that parent erased, nothing named the parts,
and a host gave a receipt with 0.1 MB of 10. The first fix had the salvage name them, so that it could not be stored before them. It deadlocked when the edit was in the middle:
the parts after an erased part can be placed only once the order is in force, and the order waited for its salvage. Holding back receipts for the whole document would have let
one dead laptop stop all later saves. So the order lists the parts, and a version that it spares is in doubt until they have come. A writer can end that doubt like any other.

## Half a text

A light device that had renamed a version copied the half that it held, blind, to every peer, though the rename could never be read. Whoever gives a receipt has all of a version's blobs,
so a peer that has found a version short holds nothing that a saved write depends on, and now destroys it. A host cannot look, and may still copy in vain. Trimming such a copy
is not safe while another host may be half-way through sending the rest, so the erasure's progress names the version instead, and no reader gives out part of it.

## Erasures that nobody adopts

A device acts on one host's report. If that host and the signer are then removed, the others never adopt the erasure. Waiting for a majority's reports does not end this:
with one host that is the same report, and a majority can be removed too. Adopting it would let removed peers destroy documents. So the device lets it lapse when a host offers it a target.
The earlier fear was that erased content would return. It returns only from a host, which has it anyway.

Three wrong guesses, each found by a fault schedule:

- "If the signer is live, the hosts will adopt it." Not a writer's, once a colleague had written. A former host's report now does for that.
- "An order that is not in force has no effect." Its target may exist nowhere, and the versions after it then could never be placed. It still links them.
- "A withdrawn order can be forgotten." A device on a new disk had placed versions past a target that it had yet to fetch.

The same linking mends a listed write that its only host lost: if a version builds on it and a current host has lacked it for 20 s, a writer signs an order that only links, and the device forgets it.

## Several erasures for one request

One order lists 8,192 items. A longer request went in the order that it was given, and the first order vouched for doomed versions that the second was to take, without copying their blobs.
With the second withheld, five versions stayed and could not be read. Not vouching for them is not enough, since a host refuses an order that leaves a version unspared.
So the latest versions go first, and what is left at any point builds on nothing that is gone.

## Envelopes

Dropping an envelope once its device has a later one would be exact, but an author's device does not hold other devices' envelopes, and would offer a refused one for ever.
The rule chosen needs only epochs and records, which every holder has. After 20 removals among 104 readers a host holds under 630 envelopes, of about 2,100 made (simulated).
Epochs and records stay, so a grant and a removal still cost 2.4 KB for good.

## The history that a move leaves behind

Erasing a moved story erased one version, and left every earlier one readable under Deleted at its old place, with a line under "Not erased". That is where a source's name is most likely to be.

| Option | Result |
|---|---|
| Only name the old place | As it was. Nobody thinks of a moved story as two documents |
| Have the old scope's admins follow the trail and erase, as they do for a guest's copy | Not built. Any writer of the new scope could then destroy other people's history, with nobody asked |
| The eraser's device goes back along the moves, and erases where it has the right | Taken. The preview names each place, and so does "Not erased" where it has no right |

A move counts only if one device wrote both its ends. Erasing a public document and deleting a whole scope only name the old places: the first is how a story is taken down, and the second could empty other spaces of years of history.
A guest's former copy is readable only by those who can read that history, and goes when it does.

## One verdict

Each peer used to work out for ever, from what it held, whether an order was harmless. So a refused order went off when the version in its way was erased, or on a host that had yet to fetch that version.

| Option | Why not, or why |
|---|---|
| Each host marks its refusal on its own disk | A refilled or new host has no mark, and the eraser still has to guess |
| The hosts vote, and a majority carries it out | Doubles the items and the round trips of every erasure, and votes would have to outlive changes of hosts |
| A signed refusal that travels with the scope (chosen) | Costs nothing unless an order is disputed. One host can still go first, so "refused" waits for every host |

A host that carries an order out, is cut off before it can say so, and is then replaced, may still hand in its report after the others have all refused.
The report wins, because a confirmed erasure whose hosts have all been replaced looks the same. So "refused" also waits for each host that was dismissed after the order was made, even for ever.

## One request, one outcome

The orders of one request were judged one by one, so a refusal could come after the comments or the latest versions had gone.

| Option | Why not, or why |
|---|---|
| Sign the rest once the first is confirmed | The rest stays in sight meanwhile, and is never erased if the device is lost |
| Later orders name the first | A writer could sign one long afterwards, past a colleague's work |
| The last order names the others (chosen) | It binds them when it is signed, and a crash before that destroys nothing. For another space, the signer passes on the word |
