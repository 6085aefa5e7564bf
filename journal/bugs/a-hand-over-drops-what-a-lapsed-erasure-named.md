# A hand-over drops what a lapsed erasure named

**Found by** the simulation: schedule 1388, with previews from slow hosts.

**How it showed.** A saved version was on no peer, though the erasure that named it never came into force.

**Cause.** A leaving host took a receipt for a version to cover its ancestors. But a peer may place a version without an ancestor that a pending erasure names, and the ancestor was still in a slow queue.

**Fix.** Such a version needs a receipt of its own, if it was saved. One that never left its author's device is not spread.

**Test.** `TestAHandOverKeepsASavedVersionThatAnUnenactedErasureNames`.
