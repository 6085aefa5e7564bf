# NAT64 was not tried beside an IPv4 route that led nowhere (H12)

**Found by** a tester, who is a model, after reports about other programs.

**How it showed.** On a network with only IPv6, a laptop gave itself a link-local IPv4 address and a default route. No write was saved, though other programs reached the host through NAT64.

**Cause.** A dial looked for a translator only after "network is unreachable". With such a route it hears nothing for 3 s, and its time is then up.

**Fix.** A public IPv4 address gets a second to answer. After that, or after "no route to host", its translation is dialled too, and the first connection wins. An address on a local network is treated as before.

**Test.** `TestNAT64IsTriedBesideAnIPv4RouteThatLeadsNowhere`.

**Cost.** A second for each connection on such a network. Elsewhere, a dial of a silent peer looks up `ipv4only.arpa`.
