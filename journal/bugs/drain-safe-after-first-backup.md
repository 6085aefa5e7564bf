# `drain` said "safe" after an early backup was restored

**Found by** a tester, a model, on the real programs.

**How it showed.** A peer was put back from a backup that was made right after `init`. Its drain exited 0 while a space still counted on it.

**Cause.** Such a home looked like one that had never run.

**Fix.** `init` makes the store's directory, which a backup leaves out. A start without it counts as a restore.

**Test.** `TestABackupFromBeforeTheFirstStartCountsAsARestore`.

**What remains.** A copy from before the first start that has that empty directory too still looks new.
