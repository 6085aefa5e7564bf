# Offboarding passed over spaces that the device could not know about

- **Found by** a tester, which is a model, while trying to break [an earlier fix](offboard-misses-kept-off-space.md).
- **How it showed.** `offboard` exited 0 and the leaver read on, if a space's hosts were down and the device had missed his grant, or if the device was linked with `--space`.
- **Cause.** Not knowing of a grant or a space was taken to mean that there was none.
- **Fix.** It names each space whose hosts it has not caught up with, and exits 3. It also exits 3 on a device that is told of only some spaces.
- **Test.** `TestOffboardingNamesASpaceWhoseHostsDoNotAnswer`.
