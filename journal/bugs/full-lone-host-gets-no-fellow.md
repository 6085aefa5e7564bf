# A lone host with a full disk could get no fellow

**Found by** a model that read the code.

**How it showed.** `host add` named a second host, which was never seated. The only way on was to abandon the full one.

**Cause.** A host signed a roster only once its pledge was on its disk.

**Fix.** A host whose disk takes nothing keeps its pledge in memory, and erases its note. After a restart it is unproven, which is how the election's model already treats a lost disk. Among several hosts, the one that finishes a round still stores its own.

**Test.** `TestAnOnlyHostWithAFullDiskIsSwappedForAnother`.

**What remains.** If a space has several hosts and all their disks are full, one needs room first.
