# F5: a file that could not be sent brought an erased text back

**Found by** a model tester (clients).

**How it showed.** A reader's unsent edit was sent once he could write, after its document had been erased or moved to a closed group. So was a file that had been renamed before a removal.

**Cause.** Such a file had lost its record, and so passed for new work.

**Fix.** The folder stores that it could not write. When it can again, every file without a record is a stray, and is held if anything was erased or moved away. Losing access also removes a synced file that was only renamed.

**Test.** `TestAReadersEditBringsNothingBackOnceHeMayWrite`, `TestARenamedFileBringsNothingBackWhenAccessReturns`.

**Cost.** In a scope with an erasure or a move, a former reader's own new files also wait for `folder allow`.
