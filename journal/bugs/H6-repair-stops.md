# Repair stopped in three ways

**Found by** a model tester.

**How it showed.** A full host was recruited again without end. A space that had filled all its hosts got no new one. A cancelled drain barred the spare for a day.

**Cause.** A peer that had ever been a host never counted as a failed learner. A learner counted as filled only from a host that had room. One failure, for any reason, meant the longest wait.

**Fix.** Failures are counted since a peer was last a host. Those with fewer come first, and the wait grows from the second on. A full host can fill a learner.

**Test.** `TestAHostThatWasDismissedForBeingFullIsNotRecruitedWithoutEnd`, `TestASpaceThatFillsAllItsHostsGetsNewOnes` and `TestASpareWhoseDrainWasCancelledIsRecruitedForTheNext`.

**Cost.** A host that is still full may be tried once before the others.
