# A power cut loses a file that is being replaced

**Found by** the container's crash test, when it was given more seeds.

**How it showed.** A small file inside `aliases/` had neither its old content nor its new.

**Cause.** Since the fix for a lost first block, a replaced file lost its name before its successor's was durable. No release had the fault.

**Fix.** The name goes after that flush, and before the wipe. That costs one more flush for each replacement. The test now plays 22 seeds, and passed 149.

**Test.** `TestAStoreInAContainerSurvivesCrashes`.
