# F21: a returning writer's new file was held now and then

**Found by** a model developer, as a test that failed about once in twenty runs on busy cores.

**How it showed.** A writer made a file offline, was removed, and was let back in. His file was held as an old copy of a deleted document.

**Cause.** If his own version, which was set aside, came back before the folder judged the file, that version's path counted as one that a document had left.

About once in a hundred runs his edit became a conflict copy too. The folder had asked how fresh the scope was just before the new grant came, and was told of the records alone. It then took versions that were yet to come for lost.

**Fix.** Versions that are set aside have had no path (`loadPast`). A pass asks for its level first, and for the freshness after that.

The conflict copy was seen once more, in 300 runs, and has not been reproduced in some 2,000 since. Its name shows that the folder gave up the file's record, which it does only if it finds no version to build on.
One way there was found by reading: a scope can be current before its keys have come, and a version that could not be opened yet counted as gone. `checkFooting` now waits for those. No test shows that this was the cause.

**Test.** `TestRevocationTakesSyncedFilesAndLeavesUnsentWork`.

**Cost.** None.
