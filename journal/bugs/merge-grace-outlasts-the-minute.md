# A wait for a merge outlasted the minute for converging

**Found by** seed 1555 of `TestFaultSchedules`, with thinning. A minute after the heal, a device still held four saves that the hosts had thinned.

**Cause.** A device keeps thinned saves for 45 s if it has built on them, so that it can merge exactly. That began when the order came into force, here 13 s after the heal and 8 s after the order came.
It ended at the next retry, and those back off to 8 s.

**Fix.** The 45 s count from the order's arrival, since the device can merge from then on, and end on time. It still gets 15 s once the order is in force. The wait ends as soon as the merge is saved.
A shorter wait for all was not built: on a slow link it would turn exact merges into conflict copies.

**Test.** `TestThinnedSavesThatWaitForAMergeGoInTimeToConverge`, both cases of which fail without the fix, and `TestThinnedSavesGoOnceTheWorkOnThemIsMerged`.

**Since then** a peer [settles its own work](../own-work-first.md) as soon as it has caught up, and lets the saves go whether or not it could merge. The 45 s are only a bound. `TestAThinnedBaseIsKeptNoLongerThanItTakesToSettleTheWorkOnIt` checks that.
