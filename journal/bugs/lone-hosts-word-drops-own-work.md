# A light device dropped work that only one host had

**Found by** the simulation: seed 2572 with erasures.

**How it showed.** One of two hosts was removed, and another was added a few seconds later. A device with a budget dropped
the blobs of a write for which it had given a receipt, though only one host had ever had them.

**Cause.** The host answered "on most hosts" while it was the only one. The device counted two hosts when the answer came, and took it to mean two copies.

**Fix.** The device drops blobs only if the answer also says that a second holder has confirmed. With two hosts or more, "on most hosts" always comes with that.

**Test.** `TestALoneHostsWordLetsNoDeviceDropItsOwnWork` in `sim`, which failed before the fix.

**Looked at, and left.** `receipts.shown` also takes such a late answer, for "on every host". A host has all the records that a write names, so the answer was true at a moment after the write.
That is the same as an answer that arrives just before a host is added. This was only read, not run.
