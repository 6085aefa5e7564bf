# The race detector crashed in a test that runs in virtual time

- **Found by** CI, once: the vault's tests ended in a segmentation fault, with no failed assertion.
- **Cause.** The faulting address was in the detector's `SlotLock`, with a context that had lost its slot. Go 1.26 gives all the timers of a `synctest` bubble one such context, and runs a due timer on whichever goroutine touches it. Two at once corrupt it. A ten-line test with no code of ours crashed the detector in four runs of four on three processors, and in none of four on one. The product is not affected.
- **Fix.** `bubble.Test` replaces `synctest.Test`, and keeps the process on one processor while the detector watches a bubble. Turning the detector off for those packages would have hidden real races.
- **Test.** `TestManyGoroutinesRunDueTimersAtOnce`.
