# An erased text returned through an offline move

**Found by** the model tester "saved".

**How it showed.** A colleague who was offline moved an erased document to a group. On her return it was listed there for everyone.

**Cause.** The copy is a new document, and the erasure destroyed the only link to it.

**Fix.** A move stays open until its device has caught up with the old place. If someone else has erased the original by then, the copy is deleted.

**Test.** `TestAMoveThatCrossedAnErasureListsNothing`.

**Cost.** The copy is deleted and not erased, so its text stays in the history there: the eraser may have seen both documents and meant to keep one. It is listed for a moment. [Its admins are asked to erase it](erasure-stops-at-a-move.md).
