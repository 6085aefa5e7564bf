# A recovery waits for a space that the person has lost

**Found by** a model tester.

**How it shows.** Someone is removed while her laptop is off. On a new device, `recover` and `device retire` exit 3 every time for that space.

**Cause.** The space is still on her list, and the new device was never in it. Hosts give such a device the same silence whether its person was removed or they lack the space, so it cannot tell lost from late.

**Tried.** Advising `join --cancel`. The next `recover`, or `retire` with the recovery code, reads the list and the old notices and asks again. Making a cancellation outrank those would leave a lost device in a space that had only been slow.

**Fix.** Both commands put the usual inquiry to the hosts in the space's link. A host with a lease answers a removed person's device with a second fingerprint, which means that. If most of those hosts do, the space is not waited for.
One host's word is not enough, or it could make a retirement look finished. The device goes on calling them, so it still brings the retirement if the person is let in again.
Sending the removal itself would have given a new device the space's earlier records.

**What is left.** If most of the hosts in the link have gone, the commands still exit 3. `status` lists the space as awaited until `join --cancel`.

**Test.** `TestNeitherRecoveryNorRetirementWaitsForASpaceThatThePersonHasLost`.
