# L8: nothing was sent through a proxy that took 15 s to connect

**Found by** a model tester that read public reports about Tor.

**Cause.** A dial's patience is learnt from dials that succeed, and through such a proxy none did.

**Fix.** Until it has a connection, a peer behind a proxy allows a dial the most that it ever does, a minute. It learns from there as before.

**Test.** `TestTheFirstDialThroughAProxyMayTakeAsLongAsACircuitDoes`.

**Cost.** A proxy that accepts a connection and then says nothing is noticed after a minute, and not after 12 s.
