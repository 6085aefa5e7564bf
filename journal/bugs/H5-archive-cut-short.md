# A truncated archive corrupted the process

**Found by** a model tester, from public reports about other programs.

**How it showed.** A peer died or spun at its start.

**Cause.** bbolt maps only as much as the file has. The peer released as many pages as the file's header claimed, which were some of its own memory.

**Fix.** A file that is shorter than its header says is discarded before any page is read, and the archive is built again.

**Test.** `TestAFileThatIsCutShortIsDiscardedBeforeItIsRead`.

**Cost.** None.
