# A retirement that was put off disputed the lost device's old work

**Found by** a tester, a model, on the real programs. It came with [the fix for unseen first hosts](offline-retirement-ends-first-hosts.md).

**How it showed.** After an offline retirement in a space without hosts, every document that the laptop had written was disputed, though the retiring device had them all.

**Cause.** A remover vouches for what it had, and was known by its signature. A relayed retire has none.

**Fix.** Every relay of a retirement that a device has put off counts as that device's own cut, as of the first.

**Test.** `TestARetirementThatIsPutOffKeepsTheWorkThatItsDeviceHadAndNoLater`.
