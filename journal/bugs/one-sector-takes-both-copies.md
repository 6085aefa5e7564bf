# One bad sector took both copies of an unsent removal

**Found by** a tester (a model). Offline, an owner removed a reader and shut down. One sector of 4 KiB was zeroed. After her next start the reader got her new work.

**Cause.** A record's two copies were neighbours in the log. Nothing names the last record, so the space only caught up, and no peer had the removal.

**Fix.** An entry of 4 KiB of zeros goes between the copies, on the device that signed the record and, for a cut, on a host.
It is an entry and not a gap, because compaction closes gaps. Other peers can fetch the record again, and do not pay the 4 KiB.
Records that were stored before the upgrade stay as they are.

**Test.** `TestNoOneSectorTakesARemovalThatWasNotSent` in `sim`.
