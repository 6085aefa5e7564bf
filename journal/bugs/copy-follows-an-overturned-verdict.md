# A copy kept a repair after the verdict was overturned

**Found by** a tester, which was a model (F2 and F3).

**How it showed.** A writer saved a paragraph in time, and a colleague copied or moved the story. For a moment the edit was doubted, or ruled late by one host. The colleague's device took the paragraph out of the copy, or deleted the copy for review. Then the proof came and the edit counted, but the copy stayed as it was. With hosts nothing said so.

**Cause.** A repair was made once, on the first verdict. Nothing recorded which version it was, so nothing could undo it.

**Fix.** Every repair passes through `undoIn`, which now notes its version beside the copy. The watcher that repairs also undoes, once the copied version is known to count:

- A repair in place is merged back. Words that the copy, or a text that it came from, has lost since are blanked. If it does not merge, or the copy has moved to new readers, the earlier text becomes a conflict copy.
- A deleted copy is accepted again. It goes on waiting if it has such words, or if a colleague's edit has crossed the deletion.
- Nothing comes back from a text that has been erased, or into a copy that a person has deleted.

**What failed.** "No late work is left" is not "the work counts". It is also true of an erased version. Nor is the standing enough: a review in a moved document ends with a new end that follows the version, which then stands as counting even if it was declined. The first build gave declined words back that way. Waiting longer before a repair would only have made the loss rarer.

**Tests.** `internal/peer/given_back_test.go`.

**Cost.** One note for each repair and one for its undoing. Each look at a link reads the notes of its copies.

**What stays.** These repairs are not undone: those of earlier releases, one whose device stopped between the repair and its note, and a copy that was held in another identity's space or for a maker who may no longer read the original. Nor is any once the moved original has had a review, as a story with nothing but late work does. A withdrawn publication stays down.
