# F7: a merge used the wrong base after an erasure or thinning

**Found by** a model tester (saved).

**How it showed.** A merge brought back a name that had been cut, or dropped one side's edit.

**Cause.** The history passes over removed versions, so an earlier version, or one of the two sides, stood in for the base.

**Fix.** If both sides pass through one removed version, there is no base, and one becomes a conflict copy (`settle/gap.go`). The side of the device that removed the base keeps the name, since the other may still have the words that had to go.

**Test.** `TestAFileSavedOfflineOnAnErasedVersionIsMergedWithoutTheErasedWords`.

**Cost.** A conflict copy where the true base would have merged. Each join walks both sides' versions once more.
