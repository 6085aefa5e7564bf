# A host called itself current ahead of its records

**Found by** the simulation, in seed 913 of `TestFaultSchedules` with hosts that replace each other.

**How it showed.** A device called its records current without a removal that had been confirmed 88 s before.

**Cause.** A host that had restarted greeted the device with its old heads, and then caught up with the other hosts. It sends records only once it has the device's heads, but it said at once that it was in step.
The device had all that the host had announced, and took that for all there was. That the removal had crossed another change of hosts played no part.

**Fix.** While a peer has records that it has neither sent nor announced, it does not begin to claim that its records are current, or that it is a witness.

**Test.** `TestAHostDoesNotCallItselfCurrentAheadOfTheRecordsThatMadeItSo`.

**Cost.** One more small message, when that happens.
