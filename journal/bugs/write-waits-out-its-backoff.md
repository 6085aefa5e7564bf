# A write waited out its backoff, though its host was back

**Found by** the simulation, while a model changed its timing.

**How it showed.** A restarted host with no lease was willing to save, and the write stayed local for up to 8 s more.

**Cause.** Only a comparison or the author's next retry brought the write, and such a host compares nothing.

**Fix.** A device asks again as soon as its host says that it saves.

**Test.** `TestAWriteIsSavedAsSoonAsARestartedHostWithNoLeaseTakesIt`.
