# An offline copy, or a guest's, kept a name that had been cut

**Found by** a tester, a model. An offline `cp` or `mv` gave a wider space the name. A cut that crossed a share, or repeated a draft from before it, was held back, so the guest kept the name.

**Cause.** Only `share` waited to be up to date. A hold left the guest's copy as it was.

**Fix.** Copies and moves pass [the door](../one-door.md). While a version is held, the guest's copy is deleted, unless that version has all of its bytes in one piece.

**Tests.** `TestNoWayOutPassesADoubt`, `TestAGuestLosesTheTextFromBeforeARedactionThatIsHeldBack`, `TestAGuestLosesANameThoughTheCutRepeatsADraftFromBeforeTheShare`.
