# A replaced host was called safe to switch off with the only copy

**Found by** a model tester.

**How it showed.** A host was replaced while it was down, and so were all the others. When it returned, `drain` said that it was safe to switch off, though it alone had a saved write.

**Cause.** It could not hand over to hosts that its records did not name, and inferred that they had everything because each had been filled.

**Fix.** The inference is gone. A host shows a former member its lineage, and that member then hands over as it would to any host (`authority/lineage.go`, `replicate/lineage.go`). [Repair](../repair.md#a-removed-peer-and-hosts-that-it-never-knew) has the options.

**Test.** `TestAHostThatReturnsAfterManyReplacementsHandsOverItsLastCopy`, `TestALineageShowsTheLaterHostsAndNothingElse` and `TestOneHostCannotMakeALineage`.

**Cost.** A new message. A former member learns which hosts the hosts have appointed since, and the hashes of the heads that those grants cite. An owner's appointments are covered by [H9](H9-hosts-named-by-hand.md).
