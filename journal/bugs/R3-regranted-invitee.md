# New terms let a removed invitee back in

**Found by** a model, in the project's journal.

**How it showed.** An owner lowered a freelancer's terms and set a last day, a few seconds after the freelancer had removed an invitee. The invitee had access again.

**Cause.** Hosts could end only a grant that had a date itself, so the owner's device signed a new grant for each invitee that it knew of. The freelancer's removal could not reach those. A check that the device was current left a window of 10 s, and a round trip would only have narrowed it.

**Fix.** No grant is signed for invitees. They are kept below the old grant, and follow the date of its heir. Rule 3 lets a host revoke a dead grant that has been given a date in that way. The rule only admits more revokes, so nothing dead comes back.

**Test.** `TestNewTermsBringBackNoInviteeWhoseRemovalTheyHadNotSeen` and `TestNewTermsFromADeviceThatIsBehindBringBackNoInvitee`.

**Cost.** The last release would refuse such a revoke. The answer to a grant no longer has `regranted`.
