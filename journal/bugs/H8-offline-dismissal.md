# An offline dismissal ended the hosts that were appointed meanwhile

**Found by** the project's journal.

**How it showed.** One `host remove --no-wait` on an offline laptop took a space from three hosts to one.

**Cause.** A dismissal ends every appointment that the host approved and that it has not seen, so that a dismissed host cannot backdate one. `host remove` checked only that some host was in reach, and with `--no-wait` not even that.

**Fix.** Under a policy it refuses, unless its records are current or the hosts that it cannot reach are too few to appoint one. The second keeps hosts that never call themselves current from blocking their own dismissal.
Changing the rule was rejected: appointments that released versions hold dead would come back to life.

**Test.** `TestAHostIsNotDismissedWhileMostHostsAreOutOfReach`.

**Cost.** With most hosts out of reach, an owner must wait or use `host abandon`. An appointment that is made between the check and the dismissal's arrival is still ended. Nothing is lost by that, and `host auto` names another.

Two fixes for that were worked through, and not built.

| Option | Why not |
|---|---|
| Withdraw the policy, and sign the dismissal only once most hosts have that | It closes the gap. But `--no-wait` would have to wait, and a removal that is cut off between the steps would leave a distrusted host in place |
| Have the owner's device grant again what its dismissal ended | It would sign, unasked, for a host that the dismissed one helped to choose |

## Closed

A dismissal no longer ends an appointment that a [roster](../rosters.md) has met, and `host remove` no longer refuses. The test is `TestADismissalThatWasNotSentEndsNoHostThatWasChosenMeanwhile`.
