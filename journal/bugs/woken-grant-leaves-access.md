# New terms from a device that had just woken left more access (A4)

**Found by** the model testers "core" and, for the repeat, "tcore".

**How it showed.** An owner lowered someone to `read` just after waking. It said "Confirmed", and he still wrote by a grant that her device had not fetched yet. Offline, repeating a pending `grant` exited 0.

**Cause.** Only `revoke` waited for records. `grant` worked out its answer before its wait, and waited only for the revokes of that one call.

**Fix.** `grant`, a change of lease, a review and a reissue wait as `revoke` does. `grant` reports what holds after the wait, and waits for the same person's earlier new terms too.

**Tests.** `TestNewTermsWaitForTheRecordsThatAreOnTheirWay`, `TestNewTermsThatArePendingStaySoWhenTheyAreGivenAgain`.

**Cost.** Those commands wait while the space's records are being fetched, unless they are told not to wait.
