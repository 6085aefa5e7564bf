# A stalled `put` held up every request on its document

**Found by** a model tester, from public reports about other programs.

**How it showed.** `put`, `rm` and `erase` hung past their `--timeout`.

**Cause.** A write keeps its document's lock while it reads its input, and the wait for that lock had no limit.

**Fix.** The first MiB of a stream is read before any lock is taken. A longer one has to hold the lock, since its parts build on the current version and plaintext may not be spooled to disk. Others then give up at their timeout.

**Test.** `TestAStalledPutHoldsNoOtherRequestPastItsTimeout`.

**Cost.** A stream's first MiB is copied in memory. A request behind a long upload of the same document now fails, where it waited.
