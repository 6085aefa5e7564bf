# New terms were taken for a removal (A1, A2, A6, A9)

**Found by** the model tester "core".

**How it showed.** An offline owner gave an admin and a writer a last day. The admin's confirmed removal of that writer was undone. Her own offline removal was void, and someone whom she had let in meanwhile was put out.
After a shorter lease, new terms for an absent colleague let a removal be called confirmed too early.

**Cause.** New terms revoke the old grant, and nothing said that the revoke was not a removal.

**Fix.** Rules 24 to 26, which [new-terms.md](../new-terms.md) explains. The wait after a shorter lease now goes by the grants that stood when the lease changed.
Someone who may invite can now also still remove their invitees after new terms.

**Tests.** `TestAnyTwoChangesOfAccessThatCrossDoWhatBothMeant`, `TestNoRunOfNewTermsUndoesAChangeThatItHadNotSeen`, `TestWhatIsSignedByAReplacedGrantEndsWithItsSuccessor`, `TestAnInviteeWhomNewTermsHadNotSeenIsLikeAnyOther`, `TestNewTermsMakeNobodyHearOfAShorterLease`, `TestModelAgreesWithTheProductOnNewTermsInAnyOrder`.

**Cost.** About 70 bytes for each change of terms, which moves a space to rule set 5. Nothing on the path of a write. New terms that an earlier release signed keep their old meaning.
