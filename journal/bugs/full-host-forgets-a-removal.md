# A lone host with a full disk forgets a removal at a restart

**Found by** a model tester, on real processes. It is open, and 0.4.0 has it too.

**How it showed.** A space's only host had a full disk. It obeyed a revoke, which stayed pending. It was restarted while the owner was away, and then sent the removed reader a document.

**Cause.** A record that the store cannot take is kept in memory until there is room (`storeRecord`). The only host needs nobody's word to serve after a start.

**Why it is not fixed.** These were weighed by reading the code, and none was built.

- The store's reserve is only a hint to the file system. It is skipped on a nearly full disk and outside Linux, and items use it up.
  The log is written in order, so a cut cannot pass an item that did not fit.
- The control file has 3 kB that are always there, but they are for an erasure's intent, and a cut needs the records before it too.
- A mark there could stop the host from serving after a start. Nothing says who may lift it, and a host with a full disk is promised to keep serving.

**Test.** `TestALoneHostKeepsARemovalThroughARestartOnlyIfItHadRoom` expects the leak on a full disk.
