# A withdrawn thinning hid its saves again after a restart

**Found by** the simulation: seed 2627 with thinning.

**How it showed.** A device showed two heads of a document, and only one after a restart.

**Cause.** A device hides the targets of its own order at once, and withdraws the order if the hosts do not act on it.
It signs a refusal of a withdrawn erasure, but not of a thinning, and only its memory held that the hosts' time was up. After a restart it hid the saves again.

**Fix.** At a start, the stored mark that a thinning only links also means that the hosts' time is up. It still comes into force if a host carries it out.

**Test.** `TestAThinningThatTheHostsPassedOverStaysWithdrawnAfterARestart` in `sim`, which failed before the fix.
