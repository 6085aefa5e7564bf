# `revoke` said that access was gone while it remained

**Found by** a model tester.

**How it showed.** On a laptop that had just woken, `revoke` exited 0 though the person had been made an admin meanwhile. `revoke --grant` exited 0 whatever remained, and a cut-off device said that there was nothing to revoke.

**Cause.** The report was made before the wait that brings the missed records. One grant's audience was not looked at, and nothing asked whether the records were current.

**Fix.** `revoke` first waits for records that are on their way, and reports again if the confirmation brought more. It treats one grant's audience like a named person. With nothing to cut and no current records it is `unavailable`.

**Test.** `TestRevokeReportsAccessThatItHeardOfWhileItWaited` and `TestRevokeDoesNotPassOffAccessAsGone`.

**Cost.** Just after a start or a sleep, a removal can wait up to 10 s before it is signed, unless it has `--no-wait`.
