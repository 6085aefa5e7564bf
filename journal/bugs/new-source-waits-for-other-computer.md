# A new source's space waited for the reporter's other computer

**Found by** a model, while writing a test with real peers.

**How it showed.** A reporter invited a source while her other computer was off. In 12 of 40 runs the hosts did not serve the space, and the source was not let in. With that computer on, none of 40 failed.

**Cause.** The alias that founds the space is stopped and started again at once. If that comes before the hosts have proven the space, they seem to wait for the word of the alias's other keys too.

**Fix.** The alias runs until its space is in sync, for 10 s at most. None of 60 runs failed then. A crash in that moment, or slower hosts, may still cause the wait.

**Test.** `TestARetirementReachesWhatOnlyTheLostDeviceKnewOf` in `internal/peer`, whose set-up fails in some runs without the fix.
