# A returning host called its own appointment confirmed

**Found by** the simulation, in schedule 991 with a removed signer. The senior of two hosts called its records current without a cut that the others had confirmed.

**Cause.** A former host was appointed again, and got the records from a device. Among them was a late record, in force there until the votes were counted, under which the appointment did nothing.
So the appointment was not made pending. Once the late record was void it changed the hosts, and the host told the others that it was confirmed, as a peer does of any change that it no longer waits for.
Two of the three then confirmed a cut, while the senior host still prevailed alone among the two that it knew.

**Fix.** A revision makes pending each record that changes the hosts now and did not before (`lateRecords.trackUncovered`). That costs a second replay of the records for each revision.

**Test.** `TestAnAppointmentThatALateRecordHidMustStillBeConfirmed`.
