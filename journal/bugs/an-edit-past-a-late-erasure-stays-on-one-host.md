# An edit past a late erasure stays on one host

**Found by** the simulation: schedule 2502, with previews from slow hosts.

**How it showed.** One host held a version that no other peer would take, and sent it again at every comparison.

**Cause.** The fix for a pending erasure that blocked later edits lets a peer place a version without the items that the erasure hides. It did so only while the erasure's signer had the right. A host that had not yet heard of the signer's removal placed the version. The others had heard, and waited for good for an item that only the signer had.

**Fix.** Placing destroys nothing, so it no longer depends on the signer's right or on a refusal.

**Test.** `TestWhatOneHostPlacedPastALateErasureReachesTheOthers` in sim.
