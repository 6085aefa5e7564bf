# A crowd that had just joined stayed on one host

**Found by** a model that audited the tests. `TestSharedRelays` had been given 135 s of rest in place of 15, which hid it.

**How it showed.** With the short rest, a steady write took 29.7 s on seed 2 at full scale, and 15.0 s just before the fix.

**Cause.** A small space's devices all use one host. Once it has grown, they spread over the others within 40 s, one by one. The writes began while one host still had 79 of 136 readers, and they moved under load.

**Fix.** They go one by one only while writes are coming. The test has its 15 s back.

**Test.** `TestAQuietCrowdSpreadsOverItsHostsAtOnce`. These are the worst writes of `TestSharedRelays -scale 1`, in s. Runs are deterministic, and any change draws them anew, so three seeds are weak evidence.

| Seed | Steady, before | After | Any phase, before | After |
|---|---|---|---|---|
| 1 | 1.3 | 1.6 | 9.0 | 5.4 |
| 2 | 15.0 | 1.6 | 15.0 | 9.8 |
| 3 | 3.5 | 1.3 | 8.6 | 9.1 |

**What remains.** A space that grows so while it is busy still spreads slowly.
