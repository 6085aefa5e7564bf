# An invitee outlasted her inviter's new terms (A3)

**Found by** the model tester "core".

**How it showed.** An admin with a last day gave an inviter new terms with no date. The inviter went on the admin's day, and her invitee read for good.

**Cause.** An invitee went by the date that the new grant named, and not by the dates above that grant.

**Fix.** `lastday.go` gives the last day of any grant, by the whole chain of each heir. When a date ends an heir, `Expire` also ends what was kept below the grant that it replaced. Rule 3 lets a host sign that.

The first fix ended invitees on that date even if someone else had given their inviter the same terms for good. The model tester "tfix2" found that. Such a grant now counts too.

**Tests.** `TestALastDayIsTheEarliestOnTheChainOfTheNewTerms`, `TestInviteesOutlastTheDateOfWhoeverChangedTheTermsIfTheirInviterDoes`.

**Cost.** A hostile host can end the kept invitees of someone who had new terms and has since gone. It could already end any grant with a date.
