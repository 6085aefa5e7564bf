# A new space never delivered if its maker stopped at once

**Found by** a model, testing sources' spaces on real peers.

**How it showed.** With the reporter's other computer off, about a third of new sources' spaces never let the source in. The alias restarts just after it has made the space.

**Cause.** New hosts are proven by the maker's word that the space is new. Once they have its records, that word lives only in the maker's process. Without it they wait for every admin's device.

**Fix.** A peer that is stopped first gives the new hosts in reach a moment to get that word.

**Test.** `TestASpaceWorksThoughItsMakerStopsAtOnceAndHerOtherDeviceIsOff`.

**What remains.** A maker that is killed within that round trip still leaves the hosts waiting for her other devices.
