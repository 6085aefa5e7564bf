# An erasure at a story's new place hid a saved edit from everyone

**Found by** `TestNothingIsLostAndNothingReturns`, once in CI, and then in 4 of about 50 other seeds. It said "the version is gone", after erasures and the loss of a host's store.

**How it showed.** Ana moved a story offline, saved it once more at the old place, and erased the only version of the copy. Her colleagues could not read her last save, though they read both places.
Every peer still held it. The lost store had no part in it.

**Cause.** [An edit that crossed a move](crossed-edit-stayed-in-old-history.md) is hidden from those who cannot read the new place. That was decided by whether the moved story could be opened.
It cannot once it is erased. Nor is a move followed once the version that proves it is erased. So "it is not there" was taken for "I may not read there". The edit had nowhere to be carried to, and its only copy was hidden.

**Fix.** `Catalog.readsWhereItWent` asks only whether this device reads the place. It holds either the document or its erasure if it does.

**Test.** `TestAnEditThatCrossedAMoveOutlastsAnErasureAtTheNewPlace`. A reader of the old place alone is still shown nothing.

**Cost.** None.
