# A merge that could not start made a lasting clash (M6)

**Found by** a tester, which was a model.

**How it showed.** A peer was out of descriptors for 12 s. An edit of another paragraph left the story, and a conflict copy showed a redacted name.

**Cause.** Package `confined` took every failure of its process for "these texts do not merge".

**Fix.** The sandbox adds `ErrPassing` if the machine caused the failure: the process did not start, or was killed or timed out before it had computed for half of its time, as on a laptop that was shut. `Files`, `Prose` and `Combined` return that error, and the watcher tries again after 30 s. Texts that crash the process, or use up its time or memory, still do not merge.

**Tests.** `TestAMergeThatCannotStartIsNoClash` and `TestOnlyAJobThatHasNotHadItsTimeIsWorthTryingAgain`.

**Cost.** Meanwhile the versions stand side by side, and a request that needs their merge fails.
