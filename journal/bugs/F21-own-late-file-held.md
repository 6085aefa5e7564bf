# F21: a returning writer's new file was held now and then

**Found by** a model developer, as a test that failed about once in twenty runs on busy cores.

**How it showed.** A writer made a file offline, was removed, and was let back in. His file was held as an old copy of a deleted document.

**Cause.** If his own version, which was set aside, came back before the folder judged the file, that version's path counted as one that a document had left.

**Fix.** Versions that are set aside have had no path (`loadPast`).

**Test.** `TestRevocationTakesSyncedFilesAndLeavesUnsentWork`.

**Cost.** None.
