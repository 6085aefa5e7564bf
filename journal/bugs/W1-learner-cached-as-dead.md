# W1: a new host's vouches did not count on devices that had stayed on

**Found by** the model tester "history", after a load run had shown devices that disagreed.

**How it showed.** Something had been erased in a space, its hosts were replaced, and a writer left. Her replicated story was set aside on each device that
had stayed on, and current on each that had restarted. All said "in sync".

**Cause.** A peer keeps, for each author and the grants that it names, whether its items count. It assumed that a "no" is final. A learner reports past erasures
under its learner's grant, when it is no host, so the answer was no. Once promoted it vouched under the same grant, and only a start asked again.

**Fix.** The answer is now `Graph.Speaks`, and it is asked again after every change that can alter it: a cut, a new host, a record found void or put back in force, and
a lost record that returns. A host also names the grant that makes it one.

A device that it hit under 0.4.0 is right after the upgrade, as a run on real processes showed: the wrong answer was only in memory.

**Tests.** `TestAHostThatReportedAnErasureAsALearnerIsBelievedWhenItVouches`. Every fault schedule now ends by restarting each member, which must change no document's heads.

**Cost.** One pass over the signers that do not count, when a space gains a host.
