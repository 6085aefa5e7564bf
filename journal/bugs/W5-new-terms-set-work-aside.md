# W5: new terms set a writer's offline work aside

**Found by** the model tester "history".

**How it showed.** A writer worked offline while the owner gave her a last day. On her return her writes were set aside, though she could write all along.

**Cause.** Narrower terms are a new grant and a cut of the old one, and a version was judged only by the grant that it named.

**Fix.** A dead grant has an heir if each cut that first ended it had seen another grant of the same right, and left that alive (`authority/heir.go`). Versions and vouches count
through heirs, and a later removal is dated by the cut that ends the last one. A grant that follows or crosses the cut is no heir, so nobody who is let back in revives a late edit,
and no later record can turn a no into a yes.
The fix's own tester, a model, found that the other right can also be by another route, such as a group's grant. That counts too.

At first this applied to old cuts too. A model tester showed that an edit which 0.4.0 had set aside then came back at the upgrade, over a later redaction, and went to a guest.
So a cut now says that it is `heritable`, and one that does not leaves no heir. The upgrade changes no text, and that work stays under `set-aside`.
Having devices decline such edits at their first start was rejected: one that is behind would write an old text over a newer.

**Tests.** `TestWorkThatAnEarlierReleasesNewTermsSetAsideStaysInReview`, `TestAWriteCountsIfItsAuthorCouldWriteAllAlong`, `TestAWriteCountsIfItsAuthorCouldWriteAllAlongByAnotherRoute`, `TestAWriteUnderFormerTermsIsInTimeForALaterRemoval`.

**Cost.** None on the path of a write. A cut is 3 bytes longer.

**What is left.** Work that names a void change of owners goes to review, even if its author had another.
