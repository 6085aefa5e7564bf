# A failed read was taken for "there is none"

**Found by** a model, by reading. About 70 calls dropped an error of the vault, and `Log` and `Topics` pass over what they cannot read.
With no file descriptor free for a moment, `log` showed no current version. By the code, an accepted edit could also follow a move without passing the guard, and a recall could get a number that recalled nothing.

**Cause.** Only the callers that remembered `WithEveryRead` noticed.

**Fix.** Every request, and each round of the jobs that write versions by themselves, runs under `vault.WatchReads`. After such a failure the vault writes no version in that context,
the API refuses a question about a space, and the job runs again. A withdrawal from the public and an erasure still go ahead.
Mending each call alone was rejected: it would miss what the vault passes over inside, and the next call to be written. The cost is that one failure refuses every request that is under way.

**Damage** lasts, for as long as a device is offline, so at first it was left out. A damaged note then made `public copy` answer "none" for a story that was up.

| Option | Result |
|---|---|
| Mend the 75 calls | It misses `Log`, `List` and `Topics`, which return no error for what they pass over |
| Count every damaged read as a failure | By the code, the index of paths reads a damaged version again at each use, so one bad version would refuse every request. Not run |
| Refuse for the one document | A note's topic is sealed, so nothing says which document a damaged one was about. A publication or a move also decides about one document by reading another |
| Note damage when a caller is given less than it asked for, and refuse a request in that space only | Chosen |

Reads have no context, so the vault cannot tell whose read it was. A request can therefore be refused for damage that a background job met at that moment, in the same space. It is refused, and never wrong.
`get` was refused in that way in the first trial, so the answers that tell of damage themselves are exempt: a text, a history, a search and a partial listing.
Names are read with `Labels`, which stops nothing, or one damaged note would stop every request that looks up any space. A name that is not found is refused if one is unread.

**Synced folders.** Each pass is a round. Before that, one failed read could let a stale save put a cut name back into a story that had been moved.

**An old index.** When an earlier release's index of a folder was first opened, a failed read cost it the lengths of a file's old versions (H8). That file's record now stays as it is, and the next pass or start tries again. `TestAFailedReadCostsAnOldIndexNoLength` shows it.

**Tests.** `TestAFailedReadChangesNoAnswer`, `TestNoVersionIsWrittenByARequestInWhichAReadHasFailed`, `TestADamagedNoteIsNotTakenForNone`, `TestARequestThatHasMetADamagedVersionWritesNothingInItsSpace` and `TestAFailedReadLetsNoStaleSaveThrough`.
