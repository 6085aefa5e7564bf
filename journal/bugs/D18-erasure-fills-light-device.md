# An erasure filled a light device for good

**Found by** the model tester "saved".

**How it showed.** Erasing one version took a phone with a budget of 10 MB to 94 MB.

**Cause.** The blobs of a salvage were never dropped.

**Fix.** They are dropped like any others, once the hosts have confirmed their copies.

**Test.** `TestALightDeviceDropsWhatAnErasureSalvaged`.

**Cost.** The device still fetches them once, and is over its budget meanwhile.
