# The guard of a source's host had gaps

- **Found by** a tester, which is a model.
- **How it showed.** The everyday key called a source's host after the source was closed, after `--source-proxy` was set, and from a second computer that had been off. That one call then ended the guard everywhere. An alias called hosts that knew the everyday key once it had no other.
- **Cause.** The guard was part of the alias and of today's settings, though what a host has seen stays seen. No dial waited for the list that brings it.
- **Fix.** A guard is an entry of its own in the person's list, and nothing lifts it but a proxy for the everyday key. The first call of a host waits until the list has been read, or sought in vain. An alias guards a later host before it calls it, and calls none that knows the everyday key, unless the reporter agreed to such hosts. An alias of an earlier release gets its terms before anything dials.
- **Cost.** Guards add up for good. A source's space can wait for a proxy. A person with several computers pays one round trip to a home peer before the first call of each host.
- **Tests.** `TestTheGuardOfASourcesHostHoldsOnEveryRoute`, `TestAnAliasNeverCallsALaterHostThatKnowsTheEverydayKey`, `TestAReporterIsToldOfAHostThatKnewHerBeforeTheUpgrade`.

## What remains

- **A device without the list has to ask somebody for it,** by the person's ID. A recovered computer, or one whose known home peers are all away, may so ask a guarded host. The alias then stops calling that host.
- **A confined device keeps no guard.** A list of hosts to avoid, even hashed, would tell whoever takes a phone where the sources' spaces are, since the directory is small. A list of hosts to call would stall the phone after each repair, until a computer was online.
- **A mailbox can be stored on a guarded host.** Every sender and community peer works out its place from the person's ID and the directory. To skip a host they must all be told to, which names the source's hosts to everyone. Left alone, the host gets her mailbox as it gets anyone's, from other community peers and with no address.
