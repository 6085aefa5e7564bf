# A lone host waited for the trustees' standby

**Found by** a tester, a model, on the real programs.

**How it showed.** After a restart, the only host of a source's space with trustees delivered nothing.

**Cause.** It waits for every admin's device, and the standby owner's runs only during a takeover.

**Fix.** The reporter's alias tells the host that its fellow owner is a standby. The host takes that only from an owner, and only of the one device that stands where a standby would. Nothing stored changes, so earlier spaces mend.
The charter's shape alone would not do, since two real owners can have the same. A mark in the standby's key would not reach trustees who are named already.

**Tests.** `TestALoneHostDoesNotWaitForTheTrusteesStandby` and `TestOnlyAnOwnersWordExcusesTheStandby`.

**Cost.** A lone host that is rolled back to before a takeover can be proven by the old alias's devices, until the heir's reaches it. So it is after any recovery on a device that the host has forgotten.
