# `drain` called a host safe that had lost its store, or whose mail was refused

**Found by** a model tester. The mail was found by reading.

**How it showed.** A named host lost its store, and `drain` said at once that every space had moved. It then declined the space.

**Cause.** The drain counted only what the store had, and the hosted spaces were written down only at a start or a change of policy. The courier took a refusal by policy for "kept", for a whole batch, and sent the card first, after which a peer refuses the lists of the devices that it retires.

**Fix.** The hosted spaces are written down as they come and go, and one that the store lacks holds up the drain. A refused batch is split until the refused parcels are known, and lists go before the card.

**Test.** `TestAHostThatHasLostItsStoreIsNotSafeToSwitchOff` and `TestALeavingPeerDoesNotCountMailThatWasRefused`.

**Cost.** A write of the settings for each new space. If the host was dismissed while it had no store, nobody tells it so, and `drain` goes on exiting 3 and says to ask an owner. It also exits 3 while it has a retired device's list that no other peer will take.
