# `who` left out a host that was leaving

- **Found by** `same-answers`, in [a run that destroys hosts in turn](M5-turnover-and-a-light-device.md). The records of three removed devices ended between a host's dismissal and the next roster.
- **Cause.** Such a host has `hold` by the roster, though its grant is dead. `Who` listed only people with a route of live grants, and `can` gave the reason for a no.
- **Fix.** `Who` lists the host with the grant that the roster keeps, and the reason says that it holds until the hosts agree.
- **Test.** `TestADismissedHostIsListedForAsLongAsItHolds`.
