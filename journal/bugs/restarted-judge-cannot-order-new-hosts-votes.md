# A saved write was set aside if its removal crossed new hosts and the saver restarted

**Found by** the simulation, in schedule 2057 with hosts that retire.

**How it showed.** A cut-off host saved a write 47 s before its author's removal. Three appointments of hosts crossed that removal. The write ended in review.

**Cause.** The vote of one new host was needed to show that the write came first. The date had no reading of that host's clock, so `Present.order` could place the vote only with a claim as a second clock.
The saver had restarted, which forgets the claims, and the author did not show its receipt again.

**Fix.** Where there is no claim, the date's readings of other hosts' clocks stand in for it (`Present.borneOut`), taken as late as the date's doubt allows. They can only put the write first where nothing was known.
That is as safe as a claim, which may be a liar's. If the other host's clock was reset, the signer's still has to agree. If the signer's was, the reading is untouched, since it comes from a comparison in the run that made the date.
A date of release 0.4.0 has no doubt, so nothing comes back at the upgrade.

**Tests.** `TestAnotherHostsReadingStandsInForAClaimThatARestartForgot`. `TestNoSingleClockMakesALateWriteEarly` and `TestClocksThatAllDriftMakeNoLateWriteEarly` also play each story without a claim.
