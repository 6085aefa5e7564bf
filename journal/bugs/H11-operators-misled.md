# Operators were told what was not so

**Found by** a model tester.

**How it showed.** `drain` waited with no reason when no spare would host for the owner. A space with two of three hosts was well. A lifted quota still showed as a refusal.

**Cause.** The drain did not ask the spares. Only present hosts were counted. A refusal lasted as long as its connection.

**Fix.** The drain asks them. A dismissal that leaves fewer hosts than the policy wants counts as a lost copy. A peer looks again at what it has declined, and ends the connection once it would accept.

**Test.** `TestADrainSaysSoIfNoSpareWillHostForTheOwner`, `TestASpaceThatIsLeftWithTooFewHostsIsShortOfACopy` and `TestAHostTakesASpaceThatItDeclinedOnceItHasRoom`.

**Cost.** One reconnection for each such offer. While a drain is watched, each waiting space asks its spares every 5 s.

**A space's only host** said "in sync" while it was cut off, since it is most of the hosts by itself. It now says "offline" while no member is connected, for it cannot tell whether they are away or it is.
It serves and answers as before. The test is `TestALoneHostThatReachesNobodyDoesNotSayThatItIsInSync`.

**Still so.** On a full disk, `/healthz` passed while the host was idle and after a write of 10 bytes, which was saved. It failed from the first write that did not fit.
