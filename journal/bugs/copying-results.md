# Copying results again copied the copies

**Found by** testers, who are models. A second `search --copy-to` made `found/found/`. The first search of 1,500 copied messages took 48 s, against 1.1 s for other mail. After any erasure, `cp --yes` copied nothing.

**Cause.** The copies are hits too. A copied message is a mailbox, and each mailbox started a parser's process.

**Fix.** A hit that is in the target folder, or is where another hit would go, is not copied. A mailbox of one message shares a process with other files, and that search takes 1.1 s.

**Not fixed.** After an erasure, a copy still needs `--bring-back`, and the manual now says so. An erasure keeps no name or checksum, so a new file cannot be told from the erased one. These options were weighed by reasoning.

| Option | Why not |
|---|---|
| Let `--yes` answer | Running a copy again would bring an erased copy back |
| Copy what was first written after the erasure | It rests on two devices' clocks, and the erased text may have been imported again since |
| Keep a short hash of each erased path | It [tests guesses](../bringing-back.md#erased-files) at a name |

**Tests.** `TestCopyingResultsAgainCopiesNoCopyAndNothingErased` and `TestAMailboxOfOneMessageIsLeftToShareAProcess`.
