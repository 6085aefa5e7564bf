# L2: `nothing-lost` could not tell lost from late

**Found by** the last run of the whole network, which could not read 891 saved writes.

**Fix.** For each version that it cannot read, the check counts the permitted peers, connected or not, that have it whole and covered by a recorded fsync. It calls two late, one at risk and none lost.
All fail the run. The report counts the late ones apart, and notes the others first.

**Tests.** `TestOnlyWholeSyncedPermittedCopiesCountAsOnDisk` and `TestALostVersionIsNotedAheadOfLateOnesAndBothFail`.

**Left.** The whole network has not been run again, so those 891 are still unexplained. The overloads of [L1](L1-overload-feeds-itself.md) and [L3](L3-burst-collapses.md) that were played to the end all passed `nothing-lost`.
On several machines, each counts only its own peers' disks.
