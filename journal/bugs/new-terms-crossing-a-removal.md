# A saved write is set aside when new terms cross its author's removal

**Found by** seed 701232 of `TestFaultSchedules`, with hosts that replace each other. The hosts' changes played no part.

**How it showed.** An owner made a writer an admin, and then ended her old grant. She was cut off, and saved an edit on one host.
Later an admin on her side, who had heard of neither record, ended the old grant too. The edit was set aside, though it came 24 s before that.

**Cause.** A grant has an heir only if every first cut of it had seen one, so the admin's cut left none, and the edit needed a vouch.
`CutsEnding` then named both cuts as deadlines. The edit came after the owner's, which had taken no right away.

**Fix.** Where cuts cross and one of them left no heir, `endersOfRoute` leaves out each that did. The cuts that ended that heir stand in its place.
If any of the first cuts is by release 0.4.0, all of them still count, so what that release set aside stays in review.

**Tests.** `TestNewTermsThatCrossARemovalAreNotAmongTheCutsThatEndARight` and `TestAWriteBetweenNewTermsAndARemovalThatCrossedThemStaysTheDocument`.

**The check changed with it.** `checkOrder` took new terms for a confirmed removal once a real one crossed them, and so failed seed 1664, whose edits were made while their author had the right.
A cut that crosses them now counts against an edit only if it was confirmed before that was made.
A first version excused every cut that had seen another right. A model that checked it found that too loose, where two admins each revoke one of two grants.
