# A sector that could not be read kept the peer from starting

**Found by** a model, and listed among the known issues. A disk usually reports a bad sector with an error, and not with wrong bytes. Every start then failed with "input/output error".

**Cause.** The store steps over wrong bytes, but passed on every error of a read.

**Fix.** After such a failure `peer.Start` has `store.Mend` write zeros over those sectors, and starts again. The rules for damage then apply unchanged, sealed or not.

Reading the sector as zeros was rejected. The system cannot append to a sector that it cannot read, and a disk that was only unplugged would have had its log cut off.
`Mend` reads everything before it writes, and changes nothing if much is unreadable.

**Tests.** `TestAPeerStartsThoughSectorsCannotBeRead`, `TestAnyOneUnreadableSectorCostsOnlyItsEntries` and `TestADiskThatFailsEveryReadIsNotMended`. They use a model of such a disk, and not a real one.
