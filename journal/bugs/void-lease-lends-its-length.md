# A removed device served without a lease, on the word of a void record

- **Found by** the simulation, in schedule 143 with a removed signer.
- **How it showed.** A stolen owner's laptop set the lease to `none` twice, for a device that was cut off with it. That device had been removed, so it never heard of the laptop's retirement. A host told it that the first setting was void, and it then named its items to the thief's host.
- **Cause.** Until a setting is confirmed, the lease before it still holds. The second setting remembered the first one's length for that, and kept it when the first became void.
- **Fix.** A revision of the graph works out again the lease before each pending setting (`lateRecords.revise`).
- **Test.** `TestAVoidLeaseLendsNothingToTheUnconfirmedOneAfterIt`.
