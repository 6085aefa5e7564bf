# A deleted space held up a drain for good

**Found by** a tester, a model, on the real programs.

**How it showed.** A source's space with named hosts was deleted. `drain` on a host then asked for an owner whose key no longer existed.

**Cause.** The drain counted every space that names the peer, whatever was left of it.

**Fix.** It passes over a space whose deletion it has carried out.

**Test.** `TestADeletedSpaceHoldsUpNoDrain`.

**Cost.** Once all of such a space's hosts are off, a device that was away cannot hear of the deletion from them.
