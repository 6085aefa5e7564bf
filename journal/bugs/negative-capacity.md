# A peer took its uplink's capacity for negative, and stopped sending

**Found by** seed 2702 of `TestFaultSchedules`, with previews.

**How it showed.** A host never came to rest. Its next turn on the uplink was always in the past, and four links waited for theirs.

**Cause.** The host's clock went back 46 ms in the middle of a burst, since the simulation counts a new drift from the beginning of time. Some bytes then seemed to have left 9 ms before the burst began, and the gauge took that rate for the capacity.
The program times its uplink by the monotonic clock, so no user is known to have met this.

**Fix.** Bytes that seem to have left in no time prove nothing. The simulation's step is left as it is, since removing it would change every schedule with long faults.

**Test.** `TestBytesThatSeemToLeaveInNoTimeProveNoCapacity`, and that seed.

**Cost.** None.
