# A host seemed to name a later record to a removed device

**Found by** the simulation, in fault schedule 1200850.

**How it showed.** A host told a removed device that a record was void, which the device had never held.

**Cause.** The check was wrong. The host had sent that very record 32 ms before, in the past of a removal that it then found void too. The record was still on its way.

**Fix.** The check counts a record that the same process has already sent to that device. Each of those is checked as it is sent.

**Test.** `TestARemovedDeviceIsToldThatARecordOnItsWayIsVoid`.
