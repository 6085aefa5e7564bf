# Drift hid an earlier vote, and a late edit counted

**Found by** a fault schedule of the simulation, with removals and a wrong clock. It has not been shown on real processes.

**How it showed.** An edit that was signed 262 ms after its author's removal was confirmed waited for nine minutes, and then became current.

**Cause.** The host that dated it had compared no clock. Its own clock and the claim both put one vote first, which held the verdict up. Drift then moved the offsets
until they put the edit 0.6 s first, and that vote became one that cannot be ordered. The other two were taken for later, one of them by a clock that was 30 s ahead.

**Fix.** The offsets overrule those two clocks only by more than drift explains (`clocks/judge.go`), as they already did for a date with a reading.

**Test.** `TestDriftDoesNotHideAVoteThatTwoClocksPutFirst`.

**Cost.** A write that was in time goes to review if both clocks say otherwise, and the offsets' lead is within the drift.
