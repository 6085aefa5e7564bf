# Of two moves, one stands

## The problem

Two people who were apart could move one story to two places, and both copies stayed. A watcher blanked in each what the other lost. That needed a device with both places,
and it showed every rewording in one copy as `[...]` in the other. A move that crossed the erasure of its version could leave the story in both places too, or in neither.
Model testers found each of these, and each had been mended with one more repair of the two copies.

## What was chosen

- **The original decides.** Each move ends it with a version. A mover who has already seen another's end marks its own as second. Among the others the smaller ID of the copy stands. Nothing that comes later changes that order, so two copies never give way to each other.
- **The other copy ends as if it had moved there too.** Its edits then follow, wait for review or have their redactions blanked, by the code that handles any edit which crosses a move. So the mover needs only the original and their own copy.
- **A copy whose changes cannot follow waits for review:** one that was moved on and edited, was replaced, lost its first version, or has comments, guests or a public copy.
- **After an erasure there is one place.** If the original is still listed, an edited copy waits for review. If the move has ended it, the version that the eraser left follows the move.

The joining of rival copies, the watcher of their redactions and the notes by which two movers shared that work are gone.

## Options that lost

None of these was built.

| Option | Why not |
|---|---|
| An offline move is only a request. Back online, the mover leaves a claim with most hosts and hears from most hosts | A file that is dragged between synced folders has moved already, and people go on editing at the new place. Each move costs two more round trips, none ends on the small side of a partition, and a mover who vanishes leaves a claim |
| Any device calls off a move whose end it has not seen | That end may be on its way, and stand. Each copy then gives way to the other |
| The earlier end stands, by its date | Thinning and erasure can take the first version of an end, so devices would disagree |
| Put the lost copy's edits back at the old place | They were written for fewer readers |

## Wrong guesses

- We first had the second mover write no end. Then nothing shows that its copy came from the original, and any writer could send text into a moved story by naming it as a successor.
- An end covers the edits that its mover made before the move, so they did not count as left behind. They are now written again beside it.

## What is left

Both copies are listed from when the second is saved until its mover's device has heard from the old place, which is normally the same connection. A copy in `@public` never gives way, since only a person changes what is public.
Rival copies that release 0.7.0 or an earlier one made have no links. They stay, as two documents.

## Crossings of moves, deletions and replacements, in full

| It crossed | What becomes of it |
|---|---|
| A version that took words out | It is merged without those words, or becomes a conflict copy. If it typed them afresh, the merge [asks](../docs/reference/merging.md). Until then the side that has none of them is current, or else an [interim text](../docs/reference/documents.md) |
| A deletion | It waits for review |
| The erasure of a version that it was made from or restores | Its own device merges it. If that device is away, the text that the eraser left stays, and the edit waits for review. Accepting it then makes a conflict copy. A deletion that it undid on the way counts for nothing |

The document stays deleted, and `harborline set-aside` lists the edit. Accepting it brings the document back, with what was changed before the deletion.
If a move crosses a deletion, a device that writes in both places deletes the moved copy too. An edit of that copy, or one that the move took along unseen, waits for review, and comes back with what was changed before the deletion.
If it crosses the erasure of the document, or of the version that the moved text is or was made from, the copy is deleted unless someone has edited it. An edited copy waits for review if the original is still listed. So does a moved edit of the erased version. `status` asks the admins there to erase it.
If the move had already ended the original, the text that the eraser left follows the move, and brings the copy back.
Of two moves that cross, one stands: the one that the other mover had seen before ending theirs, or else a fixed one of the two. The other copy ends as if it had moved there too, so its edits, its deletion and its erasure follow. Any device that reads the original and writes that copy sees to this.
Such a copy waits for review instead if it has comments, guests or a public copy, or was changed and then moved on, replaced or partly erased. What it has lost becomes `[...]` in the one that stands. A copy in `@public` stays.
A rename follows a move too, unless the mover chose another name or the copy is public. For more readers it waits for review, and meanwhile the document is called `[...].ext`.
An edit that crosses a move, does not merge, and has words that the moved text has lost, waits for review at the old place. So does one that more people would read there.
What it cut goes from the moved text all the same, by any device that writes in both places. For more readers it becomes `[...]`, until the edit is accepted or declined.
If no device has such an edit's base, the moved text stays as it is, and [asks](../docs/reference/merging.md) once about each word that the edit lacks.

If a device deletes a document and then puts another at its path, any writer's device checks the new one against what its author had not seen of the old. A cut is merged into it, and until then it is [undecided](../docs/reference/documents.md).
If the cut does not merge, or someone else deleted or moved the old one too, a new one that is like the old text waits for review. So does any, if that text was erased. Once accepted, it has `[...]` where a name was redacted, and asks about the other words that were taken out.
That also holds if the document was moved before or after it was replaced. In a synced folder, a new file that has most of one which has just gone counts as its replacement too. Under another name it gets no merge, and waits for review if it has what was cut.
