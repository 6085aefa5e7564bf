# A failed read was taken for "there is none"

**Found by** a model, by reading. About 70 calls dropped an error of the vault, and `Log` and `Topics` pass over what they cannot read.
With no file descriptor free for a moment, `log` showed no current version. By the code, an accepted edit could also follow a move without passing the guard, and a recall could get a number that recalled nothing.

**Cause.** Only the callers that remembered `WithEveryRead` noticed.

**Fix.** Every request, and each round of the jobs that write versions by themselves, runs under `vault.WatchReads`. After such a failure the vault writes no version in that context,
the API refuses a question about a space, and the job runs again. A withdrawal from the public and an erasure still go ahead.
Mending each call alone was rejected: it would miss what the vault passes over inside, and the next call to be written. The cost is that one failure refuses every request that is under way.

Damage lasts, so it cannot refuse everything in that way. The guard's check of an accepted edit, the door, declining, and the list for review now return such an error themselves.

**Open.** The other calls still take a damaged version or note for none until it is fetched again. A synced folder's rounds are not watched. `TestNoNewCodeDropsTheErrorOfARead` has their numbers, and refuses more.

**Tests.** `TestAFailedReadChangesNoAnswer` and `TestNoVersionIsWrittenByARequestInWhichAReadHasFailed`.
