# `host add` reported success, and nothing followed

**Found by** a tester, a model, on the real programs. The full host was found by reading.

**How it showed.** With one of two hosts gone, or a lone host waiting after a start, the owner added a host. The command exited 0, and the space stayed stopped.

**Cause.** Most of the present hosts must sign a new one in. `Service.Add` waited 5 s for that, and ignored the outcome.

**Fix.** It exits 3 if too many of them are away, unproven or out of room, and names the cure. The request stays, and takes effect when they can sign.
A host at its quota signs as usual. One whose disk takes no entry cannot: after a crash it would have forgotten the roster, and could sign a rival.

**Tests.** `TestAddingAHostThatCannotBeSeatedNamesTheCure` and `TestALoneHostAtItsQuotaGetsAFellow`.

**While the lease lasts,** hosts that are away may only be restarting. `host add` then exits 0, lists the newcomer as not yet a host, and names the cure in a note. `TestAHostThatStaysDeadIsReplaced` has that case.
