# A refused erasure was carried out later

**Found by** two model testers, "saved" and "history".

**How it showed.** `erase` or `erasures` said that nothing was destroyed. The versions were then destroyed when a colleague erased his own version, when a host was filled, or as soon as the hosts were back.

**Cause.** A refusal was one device's guess, and was stored nowhere. A host that held no targets yet found every order harmless.

**Fix.** Hosts and the signer sign refusals, which are items. An order is called refused once every host has signed. A host that is being filled does not go first. Orders from before this change get their refusals at the first start. See [the design](../erasing.md#one-verdict).

**Test.** `TestARefusedErasureNeverTakesEffect`, `TestAnErasureIsNotCalledRefusedWhileAHostMayCarryItOut`.

**Cost.** A new kind of item, which earlier programs cannot read. With a host down, a refusal is reported as pending. An admin's erasure that the hosts have passed over for 20 s is given up for good.
