# A peer took its uplink's capacity for negative, and stopped sending

**Found by** seed 2702 of `TestFaultSchedules`, with previews.

**How it showed.** A host never came to rest. Its next turn on the uplink was always in the past, and four links waited for theirs.

**Cause.** An echo can raise its path's base above its own trip, when the path has yielded to a queue for long. Its bytes then seemed to have left 9 ms before they were written, and the gauge took that rate for the capacity.

**Fix.** Bytes that seem to have left in no time prove nothing.

**Test.** `TestBytesThatSeemToLeaveInNoTimeProveNoCapacity`, and that seed.

**Cost.** None.
