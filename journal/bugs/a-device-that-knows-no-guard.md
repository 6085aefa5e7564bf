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

## The home peer that has not heard

A computer trusts the one home peer that answers, and called the host openly if another computer's guard had yet to reach that peer.

| Option | Outcome |
|---|---|
| Write to most home peers, and read from most before each first call | Not built. Every first call of a host would wait for two more handshakes, and those peers would see the everyday key at this address |
| Hand the list to each home peer under a throwaway key | Not built. It names the person, from an address that one of them may know an alias by |
| The attached home peer says when its fellows have the list | Chosen. A source's link waits for that (`TestASourceGetsNoLinkBeforeEveryHomePeerHasTheGuard`), and no call costs more |

## What remains

A home peer that was down or could not write is left out, and lacks the guard for a moment when it is back. A host that joins the source's space later is guarded without this wait, and so is a link that is replaced offline.
If the host is called openly, the alias stops calling it, and `status` says so.
