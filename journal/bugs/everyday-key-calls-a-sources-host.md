# The everyday key called a source's host

- **Found by** a tester, which is a model. [The first fix](alias-kept-apart-only-at-the-start.md) only warned of it.
- **How it showed.** A source's host became the reporter's home peer, or a host or relay of a colleague's space. Her device then showed it her everyday key, from the alias's address.
- **Cause.** Only the choice of hosts and of spare home peers looked at the sources' hosts.
- **Fix.** The endpoint asks one function before every dial under the device's key (`Peer.mayShow`). An alias's terms list the hosts that it met first, and the everyday key dials none of those.
  An alias passes over a later host that has seen the everyday key.
- **Cost.** Without a proxy, mail or a space waits while only such hosts have it, and `status` says so.
- **What remains.** See [the gaps in the guard](guard-of-a-sources-host-had-gaps.md).
- **Tests.** `TestTheEverydayKeyNeverCallsASourcesHostThatHostsAnotherSpace`, `TestTheEverydayKeyNeverCallsASourcesHostThatBecomesAHomePeer`.
