# Invitees ended on a date that had been superseded

**Found by** a model tester.

**How it showed.** After `revoke --keep-invitees` of someone whose last day had been extended, a host ended the invitees by the first date. So too after an extension by a fellow admin.

**Cause.** Only a live grant could be renewed, and only by someone who might cut it.

**Fix.** A dead grant keeps the heir that stood when it ended. A fellow admin renews too, unless their own right ends sooner or comes through that person, since two admins could otherwise extend each other for ever.

**Test.** `TestKeptInviteesEndByTheirInvitersLastTerms` and `TestAFellowAdminExtendsInviteesTooButNotBeyondTheirOwnLastDay`.

**Cost.** None. An extension by a fellow admin whose own last day was itself extended may still not reach invitees; `who` shows their true day.
