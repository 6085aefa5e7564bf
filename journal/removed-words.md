# Taking words away wins over work that had not seen it

## The problem

Model testers brought a source's name back with plain use. Two offline `put`s of another paragraph had the longest history, so they became current, and `get` said nothing.
A reader who was let in afterwards, without history, was then given the key. An edit brought a deleted story back. A conflict copy was a new document under today's key,
so it outlasted an erasure and its author's removal, and newcomers could read it.

Each had been patched by itself. An edit that crossed a deletion had come to have four rules with exceptions, in 240 lines, and a table still leaked.

## What was chosen

- A deletion or an erasure wins over whatever had not seen it. That work waits for review, or is a conflict copy.
- A writer's device joins whole files that cross, in favour of the side that brings no words back. Until then, a version that was written apart is not current.
- A conflict copy is a pointer to the version that lost.

## Which edit is current before the join

The join comes a second or more after both sides have met, and much later if no writer is online. Only the last option was built.

| Option | Why not |
|---|---|
| Mark each write that takes words out | Every write would read and compare its parent, clash or not |
| Compare the words whenever a document is listed | The path index would wait for blobs. A light device or a newcomer lacks the base, so devices would disagree |
| Each device keeps what it had first | Nobody ever goes back to a name, but versions that are never joined would differ between devices for good |
| `get` refuses | One offline laptop could make a story unreadable |
| One bit says that the writer was offline, or wrote on an outdated version | Chosen. It needs no content, and all devices agree |

The bit misleads if it is the cut that was made offline, or in the seconds before a device notices a dead link. So `get` compares the words itself while there are several heads, and a newcomer keeps the head that they were given.
A reader's synced folder can still have the other side until the join.

Setting the bit takes one look at the copy's freshness: 1.1 µs and three allocations. An edit of a 1 kB text took 203, 178 and 224 µs before, and 203, 222 and 244 µs after,
in alternating runs of 4,000 on a busy machine, which cannot show so small a difference. New documents and commits of chunks skip it.

## Keys

A folder sends a file that was changed while the peer was stopped only after it has caught up. That version knew of the newcomer's grant, and was sealed to them. It is now sealed under the earliest epoch that no removal has spoilt,
so the lists of keys treat it as an offline write. If that epoch is not behind the horizon, it goes under one for readers with history.

A copy with its own bytes could have been hidden by the reader's program, but the reader would have had the key. A copy that is no document at all would have needed a second kind of thing in folders, search, comments and the web app.
The pointer keeps the document and gives away only a name and a size. An edit of it writes all its bytes anew.

## A deletion and then a put

A model tester ran `rm` and `put` offline while a colleague cut a name, deleted the story or erased it. The put began a new document, so the name was live again in 7 of 7 cases. The new document has to say which one it replaces:

| Option | Why not |
|---|---|
| Go on with the old document | Its guests, comments and history would pass to a text that may be unrelated |
| Look for it by path | An erased document has no path, and a rename hides the new one |
| A note for each | A device has a quota of notes |
| Derive its whole nonce from the old ID | A device that lost its last writes would begin one document twice |

So half of the nonce names the old document, and half is random. The price is that hosts see that link, as they would for an edit.
The erasure of a whole document does not say what its signer had seen, and erasing the old story after putting a clean one is plain use. So the eraser leaves a note for each replacement that she knows of.
Only the device that wrote the replacement checks it, so that waits until the device is online.

## The upgrade

Old deletions and erasures have been crossed by work that is in use. So only those with a new bit win, and old concurrent `put`s are left as they are until the next write.
`TestWhatAnEarlierReleaseLeftLiveStaysLive` opens homes that 0.5.0 wrote with each case.

## Wrong guesses

- A guest's edit of an erased version was first to enter the original with no parents. A dozen places take the oldest version for a document's beginning. It now hangs from the oldest one, with a bit that says that this is not its base.
- When an eraser had left no version, a writer's device first deleted the document and listed the edit as a conflict copy. That put a wholly erased story back in every folder, and an existing test showed it deleting a story whose only other head was a rename. Such work is now set aside, and nothing is written.
- The first fix looked only at parents. An offline `restore` names the erased version in another field, and an offline move carried a deleted story to another group.

## What is left

If both sides took words out of a Word file or a table, no text honours both. The side that was in touch stays, and the other is a conflict copy.
In a photo nothing shows which side took something out, so a redaction that was made offline stays beside a colleague's edit, and `get` tells of the clash. Such a file is [kept from new readers](undecided-files.md).
