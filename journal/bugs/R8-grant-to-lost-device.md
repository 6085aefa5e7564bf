# A grant that was made before a recovery never arrived

**Found by** a model tester.

**How it showed.** The recovered person had neither the space nor a notice, and the lost laptop stayed in that space.

**Cause.** The notice was sealed only to the devices of the day.

**Fix.** It is sealed to the recovery key too. `recover`, and `retire` with the recovery code, read the notices that the device itself cannot open.

**Test.** `TestAGrantToALostDeviceReachesItsSuccessor`.

**Cost.** One more sealed key in each notice of a grant. A notice is kept for 30 days, and one from the last release cannot be read in this way.

## When the notice is gone

**Found by** the project's journal, and for a notice from the last release by a model tester.

**Cause.** The notice was the only thing that led to the space, and it was sent once.

**Fix.** The granter's devices look up the card of each person who has never introduced themselves in the space. If it retires every device that the space knows, they pass that on, admit the new devices and send the notice again.
Repeating the notice blindly would pester those who had declined it. Keeping notices for ever would let old ones go off.

**Test.** `TestAGrantWhoseNoticeIsGoneReachesARecoveredPerson`.

**Cost.** That person's home peers see an anonymous lookup, in the end once a day. It takes the granter to be online and the lost device to be retired, and an alias does not do it.
