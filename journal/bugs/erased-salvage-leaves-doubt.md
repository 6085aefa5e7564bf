# Peers disagreed on whether a version was whole

**Found by** seed 2094 of `TestFaultSchedules`.

**How it showed.** A host that had restarted held a version in doubt for good. It gave no receipt for it, and ordered the heads differently from the others.

**Cause.** A salvage had said that the version's parent was whole. Both were erased, and the eraser did not repeat that word. Peers that had seen the salvage remembered it until they restarted.

**Fix.** The eraser repeats it whenever any version stays.

**Test.** `TestErasingASalvageLeavesNoLaterVersionInDoubtAfterARestart`.

**Cost.** One small item more in such an erasure. A document that was already hit mends once a writer's device restarts.
