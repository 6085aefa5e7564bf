# Replaced hosts came back, and ran a second copy of the space

**Found by** a tester, a model, on the real programs.

**How it showed.** After `host replace`, the old hosts returned while the owner was off. They told a colleague that her old text was current, and served a withdrawn story, with no end.

**Cause.** Only an owner's device called former hosts. And the roster that put them out named no hosts, so it would have led nobody to the new ones.

**Fix.** Every host calls those that a recovery key put out, until they have handed over. If no host is left, that roster names the new ones.
They call every 2 s at least, and hosts that have all been away listen for 3 s before they count.

**Test.** `TestReplacedHostsThatReturnLeadAColleagueToTheNewOnes` and `TestAbandonedHostsThatReturnInReachOfANewOneNeverCount`.

**Cost.** A host goes on dialling such peers while they are gone. After a reboot of all hosts, delivery resumes up to 3 s later.

**What remains.** Most of the old hosts together serve for as long as a partition keeps the new ones and the owners from them. They see just what they would if they had not been replaced and the owners were off, when they must serve. That is why giving hosts up takes the recovery code.
