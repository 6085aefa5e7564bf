# A device that was linked to one space never heard of a new grant

- **Found by** a tester, which is a model.
- **How it showed.** Its person was removed, and let in again eleven minutes later. The device went on saying that its access was revoked.
- **Cause.** A former member stops calling the hosts after ten minutes and waits for a notice, which such a device cannot read.
- **Fix.** It goes on calling them, unless it is retired.
- **Test.** `TestAConfinedDeviceHearsOfANewGrantLongAfterARemoval`.
