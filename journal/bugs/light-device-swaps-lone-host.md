# A lone host that a light device swapped was needed for good

**Found by** a tester, a model, on the real programs.

**How it showed.** After `host add` and `host remove`, the new host had everything. `host remove` exited 3, and `status` called the old host "still needed" without end.

**Cause.** A dismissed host waited for two copies. The one host gave the first, and the light device had no room for the second.

**Fix.** Where one host remains and the devices in reach are all light, that host's copy is enough. The owner has chosen to have one.

**Test.** `TestAHostThatLeavesFirstMendsTheCopiesOfThoseThatStay`, with two hosts.
