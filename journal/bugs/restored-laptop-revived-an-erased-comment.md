# A restored laptop made an erased comment again

**Found by** a tester (a model) (R19).

**How it showed.** An offline comment followed its story into a group and was erased there. The laptop was put back from a backup, and the comment returned under a new ID.

**Cause.** Only the remade comment said that the work had been done, and the erasure destroyed it.

**Fix.** A note at the new place names the stand-in by its ID. A comment whose stand-in is erased is dropped.

**Test.** `TestARestoredLaptopDoesNotBringBackACommentThatWasErasedAfterAMove`.

**Cost.** One small note for each comment that follows a move.
