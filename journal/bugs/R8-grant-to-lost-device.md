# A grant that was made before a recovery never arrived

**Found by** a model tester.

**How it showed.** The recovered person had neither the space nor a notice, and the lost laptop stayed in that space.

**Cause.** The notice was sealed only to the devices of the day.

**Fix.** It is sealed to the recovery key too. `recover`, and `retire` with the recovery code, read the notices that the device itself cannot open.

**Test.** `TestAGrantToALostDeviceReachesItsSuccessor`.

**Cost.** One more sealed key in each notice of a grant. A notice is kept for 30 days, and one from the last release cannot be read in this way.
