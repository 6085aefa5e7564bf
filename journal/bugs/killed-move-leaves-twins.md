# A killed move of a folder left documents in both places

**Found by** a model tester (F8).

**How it showed.** After a kill during `mv` of 150 documents, a few stayed listed at both ends.

**Cause.** Their copies had reached a host, and not the mover's disk. The next start looked for them before they had come back, and forgot their plans.

**Fix.** A plan without a copy is kept until the target scope is current, and is then looked at again. Only a copy from before the start counts then, so a later copy or publication is not taken for the move.

**Test.** `TestTheNextStartFinishesAMoveWhoseCopyHadReachedOnlyTheHost`.

**Cost.** After such a crash, a grant that waits for moves out of the first scope is refused until the device has caught up with the second.
