# N4: two resets of one host's clock let a late edit count

**Found by** a fault schedule of the simulation, "with a wrong date". It has not been shown on real processes. W7's seed 702787 had the same symptom, but no longer replays.

**How it showed.** An edit that was signed 2 s after its author's removal was confirmed became current.

**Cause.** One host's vote was earlier than the date's own reading of that host's clock. The judge checks such a reading against the offsets of now, through the clock of the date's first reading.
That clock had been reset, so the two disagreed, and the earlier vote was passed over as unknown. The reset host's own vote, from a third run, then made up the majority.

**Fix.** If the reading and the vote are from one run, and the other clock has been started since, the reading stands.

**Test.** `TestTwoResetsOfOneClockDoNotHideAnothersEarlierVote`.

**Cost.** None.
