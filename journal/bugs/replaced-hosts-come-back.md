# Replaced hosts came back, and ran a second copy of the space

**Found by** a tester, a model, on the real programs.

**How it showed.** After `host replace`, the old hosts returned while the owner was off. They told a colleague that her old text was current, and served a withdrawn story, with no end.

**Cause.** Only an owner's device called former hosts. And the roster that put them out named no hosts, so it would have led nobody to the new ones.

**Fix.** Every host calls those that a recovery key put out, until they have handed over. If no host is left, that roster names the new ones.

**Test.** `TestReplacedHostsThatReturnLeadAColleagueToTheNewOnes`.

**Cost.** A host goes on dialling such peers while they are gone.

**What remains.** Old hosts that return together serve until a new one reaches them: a few seconds, or as long as a partition lasts. They signed nothing, so they cannot know.
