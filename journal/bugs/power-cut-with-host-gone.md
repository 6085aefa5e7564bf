# A power cut stopped a space that had one host gone

**Found by** a tester, a model, in a run with churn.

**How it showed.** Two of three hosts were up, and nothing was delivered until someone ran `host release`.

**Cause.** The host that had rebooted might have confirmed a removal with the absent one, and been rolled back since.

**Not fixed.** [A pact that expires](../waits-for-a-person.md#the-pact) was tried and undone.

**Test.** `TestLimitAHostThatLosesPowerWhileAnotherIsGoneWaitsForAPerson`.
