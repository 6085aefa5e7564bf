# A lone host with a full disk forgot a removal at a restart

**Found by** a model tester, on real processes. 0.4.0 has it too.

**How it showed.** A space's only host had a full disk. It obeyed a revoke, which stayed pending. It was restarted while the owner was away, and then sent the removed reader a document.

**Cause.** A record that the store cannot take is kept in memory until there is room (`storeRecord`). The only host needs nobody's word to serve after a start.

**Fix.** When a commit fails while such a cut is not durable, the host sets a bit for the space in the store's control file, whose room is reserved (`replicate/unstored.go`). The commit that stores the cut clears it.
A start that finds the bit treats the space as it does one with damaged records. The host is then no witness, and serves again when the admins' devices have answered, or after `host release`.

**Not chosen.** Keeping the cut itself in reserved room. It needs all the records before it too, and those have no bound.

**Cost.** That wait, after a restart only. There are 1,024 bits, so another space that the peer hosts alone may share one and wait too.

**Limits.** The bit is written after the failed commit, so a crash in that moment forgets the cut, as one before any fsync does. A file system that needs room to overwrite a block may refuse the bit. In both cases the removal is still shown as pending.

**Tests.** `TestALoneHostServesNoRemovedPersonAfterARestart` and `TestFlagsAreKeptOnAFullDiskAndThroughACrash`. On real processes, with a limit on the size of the host's files, 0.4.0 sent the document and this version did not.

**Since then.** The bits are gone, and their limits with them: a lone host [waits for the admins after every start](../proof.md). The two cases "killed at once" of the first test failed before that.
