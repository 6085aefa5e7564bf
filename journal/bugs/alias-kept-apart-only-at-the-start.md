# An alias was kept apart only when it was made

**Found by** testers, who are models: two faults on the real programs, and one by reading.

**How it showed.** `recover` dialled a source's hosts directly, though the reporter had always used a proxy. After other peers had left, a source's host got her everyday key, and she was not told. A source's link could name all the hosts of its space.

**Cause.** The proxy was a setting of one device. The hosts were compared with the peers that know the everyday key only at the invitation. A link's peers were drawn from the same few as the hosts.

**Fix.**

- An alias has terms, which travel in the person's list: whether it has used a proxy, and which hosts the reporter was told of. Every dial of an alias checks them. `recover` takes `--source-proxy`.
- The everyday key passes over a source's hosts when its home peers are slow, and proposes them last for its own spaces.
- The status names a space with a host that has come close to the everyday key since.
- A link names a host only to have two live peers.
- A new alias joins the reporter's network before it calls a named host. With a host of another network, her other devices had failed to find the space in 4 runs of 40.

**What remains.** A host that others choose later needed [a second fix](everyday-key-calls-a-sources-host.md). An alias that only an earlier release has run has no terms, so its recovery needs the flag.

**Tests.** In `internal/peer`: `TestTheNeedForAProxyTravelsWithAnAlias`, `TestTheEverydayKeyPassesOverASourcesHosts` and `TestASourcesLinkNamesNoHostWhileThereAreOtherPeers`.

**Cost.** A device without a proxy stops syncing a space that another has used with one, until it is given one or `--source-proxy off`. While only a source's hosts are in reach, the reporter's everyday mail waits.
