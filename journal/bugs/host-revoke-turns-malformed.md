# A host's revoke could turn malformed once an earlier cut was found void

- **Found by** reading rule 3's clause for grants that were given a date later. No release had it.
- **How it showed.** In a test of the rules: a host ended the invitees of a replaced grant, and the cut that had replaced it was then made void. The graph could not be rebuilt, since the host's record was now malformed.
- **Cause.** The clause asked whether the target was dead in the revoke's past, and that turns on which cuts are void.
- **Fix.** The revoke is well formed either way, and touches its target only if that is dead in its past. Dropping the condition altogether would have let one host end any grant whose holder had ever had a dated one.
- **Test.** `TestAHostsRevokeStaysWellFormedAndDoesNothingIfTheCutBeforeItIsVoid`, and both models of the rules.
- **The rule set's number stays 3.** Every set of records that 0.4.0 accepted gives the same levels as before, and 0.4.0 cannot sync with a peer that has the new kind of revoke.
