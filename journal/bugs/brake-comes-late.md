# Writers were held back too late for slow readers

**Found by** `TestWritersAreHeldBackAndToldWhileMostReadersCannotKeepUp`: the readers needed 64 s after the last write, where 60 are allowed.

**Cause.** A host held its writers back only once most readers said that they took rounds. A reader learns that it is late from hints, which wait in the same slow link. So the writers ran unchecked for 12 s.

**Fix.** The host also counts a reader whose echoes are 3 s late, if one has come in the last 3 s. The table has the seconds that readers needed after the last write, in the test's story with four seeds.

| A reader also counts if | 1 | 2 | 3 | 4 | |
|---|---|---|---|---|---|
| (before) | 64 | 49 | 60 | 67 | |
| its link is delayed | 46 | 41 | 49 | 53 | Readers that vanish hold the writers back too |
| the same, and it waits longer for hinted items and starts no routine comparison | 46 | 41 | 49 | 53 | No gain |
| its link is delayed, and bytes came in the last 2 s | 53 | 49 | 60 | 60 | A slow reader is silent for longer |
| **its link is delayed, and an echo came in the last 3 s** | 48 | 41 | 51 | 55 | Chosen |
| the same, or the host's queue for it is late while writers are held | 48 | 41 | 51 | 46 | A second rule, which helps one seed |

**Left.** The writers are now held after 5 or 6 s, but run free again for about 4 s before the readers take rounds.

**Tests.** The one above, and `TestReadersThatGoSilentDoNotHoldWritersBack`, which fails without the condition on the last echo.
