# The guard of a source's host had gaps

- **Found by** a tester, which is a model.
- **How it showed.** The everyday key called a source's host after the source was closed, after `--source-proxy` was set, and from a second computer that had been off. That one call then ended the guard everywhere. An alias called hosts that knew the everyday key once it had no other.
- **Cause.** The guard was part of the alias and of today's settings, though what a host has seen stays seen. No dial waited for the list that brings it.
- **Fix.** A guard is an entry of its own in the person's list, and nothing lifts it but a proxy for the everyday key. The first call of a host waits until the list has been read, or sought in vain. An alias guards a later host before it calls it, and calls none that knows the everyday key, unless the reporter agreed to such hosts. An alias of an earlier release gets its terms before anything dials.
- **Cost.** Guards add up for good. A source's space can wait for a proxy. A person with several computers pays one round trip to a home peer before the first call of each host.
- **Tests.** `TestTheGuardOfASourcesHostHoldsOnEveryRoute`, `TestAnAliasNeverCallsALaterHostThatKnowsTheEverydayKey`, `TestAReporterIsToldOfAHostThatKnewHerBeforeTheUpgrade`.
- **What remains.** See [devices that know of no guard](a-device-that-knows-no-guard.md).
