# N1: a leaver's work dropped out of view where no host could vouch

**Found by** a model tester of the core.

**How it showed.** After a space's hosts had been removed, a writer left, and all that she had written was set aside. The same happened, until the hosts were back, when she left while they were out of reach.

**Cause.** A device vouched only for what another device had given it, and left the rest to the hosts. And it gave up its view once it was in step with any peer, though only a host could have the vouches.

**Fix.** With no hosts, a writer's device vouches for all that it had before a cut which no host could have confirmed. With hosts, a device keeps its view until it is in step with one of them.

**Tests.** `TestALeaversWorkStaysWhereThereAreNoHostsAnyMore`, `TestALeaversWorkStaysInViewWhileTheHostsAreOutOfReach`.

**Cost.** None.
