# A device that knew of no guard called a source's host

- **Found by** a tester, which is a model. [The guard](guard-of-a-sources-host-had-gaps.md) had left it open.
- **How it showed.** A phone, a `--space` device, a computer that was being recovered or had just been linked, and one whose known home peers were away all showed a guarded host the everyday key, from the address that it knew the alias by.
- **Cause.** Guards are in the person's list. Those devices lack it, and must call somebody to get it or to sync.
- **Fix.** A host can match the two identities only by the address. So a device that cannot know whether a peer is guarded calls it under cover, through another community peer (`Peer.caution`, `Mesh.dialAsDevice`).
  A confined device always does, so it needs no list that would point a thief to the sources' hosts. It calls openly only the unguarded peers that its link names, and the linking computer lists those as shown.
- **Cost.** The mesh protocol has a new request. Most traffic of a `--space` device passes a second community peer, as a phone's does. While a computer lacks its person's other lists, it does not call a new host of another network, nor a new peer that is the only one in reach, unless `--peer` names it.
- **Tests.** `TestADeviceThatCannotKnowOfAGuardKeepsItsAddressFromTheHost`, `TestAConfinedDeviceCallsOnlyItsOwnHostsOfAnotherNetwork`.

## What no design removes

- **The only peer in reach.** If a device was given that peer as its way in, it calls it openly. A guarded peer looks like any other to it, and refusing would end recovery in a network of one.
- **A mailbox on a guarded host.** Every sender works out its place from the person's ID and the directory. To skip a host they must all be told to, which names the source's hosts to everyone. Left alone, the host gets her mailbox as it gets anyone's, with no address.

## What remains

A computer trusts the one home peer that answers. If another computer's guard has yet to reach that peer, it calls the host openly. So does a link that is answered then, if it happens to name that host. The alias then stops calling the host, and `status` says so.
Closing that takes the agreement of all the person's computers before each new host, and one that stayed off would hold up the rest.
