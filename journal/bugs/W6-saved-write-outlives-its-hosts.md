# W6: a write that was saved before its author's removal is set aside if the hosts change

**Found by** the simulation ([dated receipts](../dated-receipts.md)), and shown on real processes by a model tester. It has three forms.

**The voters were drained.** The write was saved on a cut-off host, 10 s before the removal. The two hosts that confirmed the removal were replaced before the heal.
Their votes remained, but a date counted only once a second comparison of clocks had borne it out, and a host that has gone cannot be compared.

That comparison guards against two things. A reset shows in the run that a reading and a vote each name. Drift has the bound that the lease assumes.
So a date now says how far its readings can be off at that worst drift, and a vote from the same run that is later than that needs no second comparison.
This replaces the plan that the remover should date the cut, which needs a new field in a record, and says nothing when the remover has compared no clock.
The test is `TestAVoteByAHostThatHasGoneIsLaterOnlyBeyondAllDrift`. A date grows by 8 bytes, on each host's disk for each version and in each dated receipt.

**The saver was a reader,** in a space without hosts. [That is no longer called saved](N2-saved-on-a-reader.md).

**The saver was replaced while it was cut off.** The only word for the write's date is that of a host which has been dismissed since. Two histories give the same items, votes and receipts:

1. The host saved the write before the removal, and was then replaced for being out of reach.
2. It was replaced, its key came into the removed writer's hands, and she signed an edit and an old date for it.

With one lasting key for each host, the other peers get the same bytes in both. So a host now also signs with [a key that is never stored](../run-keys.md), which the second history lacks.
The tests are `TestAWriteOutlivesTheReplacementOfTheCutOffHostThatSavedIt`, `TestAHostThatAPersonRemovedIsNotBelieved` and `TestAReplacedHostsKeyBackdatesNothing`.
