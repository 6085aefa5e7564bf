# A put from a device that upgraded late never merged

**Found by** a tester, a model. A laptop stayed on 0.5.0 while its user and a colleague each changed another paragraph. After its upgrade the two versions stayed side by side.

**Cause.** A peer merges unasked only what is marked as a whole file, since an application's chunks are its own to merge. Release 0.5.0 marks nothing, and 0.6.0 left commits unmarked, so an old `put` looked like a commit.

**Fix.** Commits have a mark of their own. An unmarked version counts as a file if one of its document's heads is one.

**Options that failed.** The content cannot tell them apart: a short `put` and a commit of one chunk have the same manifest. Taking every unmarked version for a file would merge applications' stored heads at the upgrade.

**What it changes.** A commit from an earlier release that lies beside a `put` is merged with it, if both are text and they merge. Two unmarked versions stay side by side, as the release that wrote them left them, until the next `put`.

**Test.** `TestAnUnmarkedVersionIsAWholeFileOnlyBesideOne`.
