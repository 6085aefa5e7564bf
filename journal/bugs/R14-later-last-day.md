# An invitee was shown a later last day than the true one

**Found by** a model tester, in the browser.

**How it showed.** `who` and the page gave an invitee's own date, or none, though their inviter's came first.

**Cause.** A grant was described with its own date.

**Fix.** Every description of a grant, and the answer to `grant`, has the date of `Graph.lastDay`, which follows the same heirs as the hosts.

**Test.** `TestKeptInviteesEndByTheirInvitersLastTerms`.

**Cost.** None.
