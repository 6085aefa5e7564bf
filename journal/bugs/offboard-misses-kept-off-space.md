# Offboarding passed over spaces that the device lacked

**Found by** a tester, a model, on the real programs.

**How it showed.** `offboard` exited 0, and the colleague read on in a space that was kept off that device.

**Cause.** It looked only at spaces of which the device is a member.

**Fix.** It first reads the person's mail. It then names each space that is kept off the device, has not arrived, or belongs to an alias that is not open there, and exits 3. It also exits 3 if no home peer answers.

It does not ask the person's other devices to finish. A stolen laptop could then remove people from a space that was kept off it.

**Test.** `TestOffboardingNamesTheSpacesThatTheDeviceLacks` in `internal/peer`.

**Cost.** It never exits 0 on a device that a space is kept off.
