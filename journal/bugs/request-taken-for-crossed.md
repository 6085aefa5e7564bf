# A device without room waited 10 s for a story that had just been saved

**Found by** a tester (a model), within an hour of the change that caused it.

**How it showed.** A light device was at its budget. Opening a story within 0.6 s of its save took 10.9 s in a busy space, and 0.14 s before the change.

**The cause.** A sender had begun to ignore a request that came just after the copy had left, taking the two to have crossed. This device had received the copy and dropped it, and does not repeat a request while other writes keep arriving.

**The fix.** A request with the priority `Soon` always counts. One that really crossed its copy then costs a second one.

**The test.** `TestADeviceThatHadNoRoomForACopyGetsItWhenAsked` fails without it. The tester's script now opens each story in 0.05 s.
