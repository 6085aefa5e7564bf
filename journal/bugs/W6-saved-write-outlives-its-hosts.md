# W6: a write that was saved before its author's removal is set aside if the hosts change

**Found by** the simulation ([dated receipts](../dated-receipts.md)), and shown on real processes by a model tester. It has three forms. The third is now [disputed](../verdicts.md), and no replaced host is believed. What follows is how it stood before.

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

No design parts them, and a date for the cut does not help, since the doubt is about the write's. So the choice is whom to believe, and for which cuts.
A host is now believed for a cut if it was a host then, the other hosts replaced it, no person removed it, and it never voted for that cut as a host (`scope.believes`).
Those are the removals in the minutes between its last word and its replacement. It could have vouched for any edit of theirs then, so the second history gains time but no new power. It cannot take back a vote, so earlier removals stay closed to it.
The tests are `TestAWriteOutlivesTheReplacementOfTheCutOffHostThatSavedIt`, `TestAHostThatAPersonRemovedIsNotBelieved` and `TestAReplacedHostsKeyBackdatesNothingForARemovalThatItVotedOn`, which also pins the price.

**Still open:** the host was replaced before the removal, a person removed it, or it had heard of the cut before it was replaced. To believe it then would let any former host's key backdate an edit for any writer who is ever removed, or overrule an owner's distrust.
The write goes to review, where one command brings it back.

**What the fix broke.** Its tester, a model, saw an edit that 0.4.0 had set aside come back over a redaction at the upgrade. A replaced host is now believed only for a revoke or a remove that shows it is not by that release (`TestAReplacedHostBringsBackNothingThatAnEarlierReleasesRemovalSetAside`). So it is not believed about a retired device.

## What a review of that trust found

A model that had not written it read the change, and showed two faults in the simulation.

**One wrong clock made a late edit count.** The cut-off host started with a slow clock, as a machine does that has no battery and no network, and saved an edit after the removal. It was put right, and replaced.
It then showed its own receipt. The judge takes a receipt's date and its age for two clocks, and here both were that one. A former host that has restarted now leaves its own reading out of the date (`evidence.toShow`),
so its receipt is like any device's. The author's copy still has the reading, with her own clock as the second. The test is `TestNoSingleClockMakesALateEditOnAReplacedHostEarly`.
The cost: if that host restarted both before and after the write while it was cut off, and the author never returns, the write goes to review.

**The order of a heal decided whether a write stayed.** The leaver could bring her removal to the replaced host a moment before it heard that it was out. It voted, and that was taken for its say as a host.
A vote now counts as its say only if it is dated no later than the confirmation of its dismissal. A hostile host gains nothing by misdating votes, since it could as well withhold them.
An honest host whose clock ran ahead, and whose key is stolen later, is believed about the removals that it voted on within that lead of its replacement.
The tests are `TestAnEarlyEditOutlivesAReplacedHostThatHearsOfTheRemovalFromItsAuthor` and `TestAnEarlyEditOutlivesARestartOfItsReplacedHost`.

## Why the open case has no fix

In both of these histories, a host and a writer are cut off, the others replace the host, and the writer is then removed.

| | Saved in time | Backdated |
|---|---|---|
| Before the replacement | The host saves her edit, and signs a receipt | Nothing is written |
| After the removal | Nothing is written | She signs the same edit, and with the former host's key the same receipt |

Nothing crossed the partition, so every other peer holds the same records and votes in both, and is then sent the same bytes. It must give both the same answer.
To keep the edit is to let the key of any host that was ever replaced backdate for anyone who is ever removed. So it waits for review, which destroys nothing.

If the removal comes first and the replacement second, the two histories look alike too. But there it is a choice, as a model that reviewed this pointed out: the host could have vouched while it still sat, so believing it later gives its key more time and no new power.
It is not believed, because a seized machine is silent too, repair replaces it, and the threat model says that a former host has no power.
