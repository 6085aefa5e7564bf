# `reissue` failed for a host that had also been given a dated grant

- **Found by** `TestReissueMakesGoodEveryLateCut`, on one random history. The fix for [R9](R9-superseded-date.md) had made it.
- **Cause.** A reissued grant takes its heir's last day, and a `hold` grant may not have one.
- **Fix.** A `hold` grant is reissued with no date.
- **Test.** `TestAHostsGrantIsReissuedWithNoDateThoughItsHolderWasGivenOne`.
