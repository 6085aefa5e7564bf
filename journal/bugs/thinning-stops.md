# Thinning stopped after 3.9 million saves

**Found by** a model, by reading.

**How it showed.** Once a device had thinned so many saves in one space, it thinned no more, and a limit on history was no longer kept.

**Cause.** A peer takes erasures past its quota, so it allowed each author only 256 MiB of them, and thinning stopped at half. An erasure takes 34 bytes for each save, and is never dropped.

**Fix.** Past that allowance, erasures and their reports are bounded by the quota, plus 256 MiB. Their authors could fill the quota with versions anyway.

**Test.** `TestThinningNeverStopsAndLeavesRoomForAPersonsErasure`.
