# The guard forgot downloads

**Found by** a tester, a model. Files that were exported on a full disk went to wider readers with no question after a restart. So did all of sources' once `aliases/` had been moved away.

**Cause.** What the disk refused was kept only in memory. Nothing outside the aliases' file said that it had existed.

**Fix.** An empty file marks the record as behind, until the disk has caught up. A start that finds the mark, or misses the aliases' file, counts that as a loss, so the guard asks about every file.

**Cost.** A download is refused if even the empty file cannot be made.

**Tests.** `TestADownloadThatAFullDiskNeverTookIsALossAfterARestart`, `TestADownloadThatWouldLeaveNoTraceIsRefused`, `TestTheGuardAsksOnceTheFileOfTheAliasesHasBeenMovedAway`.
