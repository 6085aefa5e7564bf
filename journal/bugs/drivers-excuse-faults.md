# The drivers exited 0 on real faults

**Found by** a model that read the tests.

**Cause.** `churn_check.py` and `promise_check.py` printed some findings as limits, for bugs that were open when they were written. Among them were an internal error, an erasure that destroyed other versions, a saved write that was set aside, and a removed device that kept its copy.

**Fix.** Those fail the run. A limit is now only what no promise rules out, such as a write that was saved after its author's removal, or the state `pending` on a full disk.

**Test.** The drivers themselves. CI does not play them.
