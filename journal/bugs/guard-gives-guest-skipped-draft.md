# The guard gave a guest a draft that he had never been passed

**Found by** a model tester. A name was added and cut while no admin was online. The download with the name was then put over another shared document, with no question.

**Cause.** The guard took a guest to have every version that builds on the shared one.

**Fix.** He counts as having only the shared version and the current one. So the guard also asks about some earlier versions that he did get.

**Tests.** `TestTheGuardAsksBeforeAGuestGetsADraftFromBeforeHisShare`.
