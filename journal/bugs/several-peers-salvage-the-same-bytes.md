# Several peers salvage the same bytes

**Found by** the simulation: schedule 1492, with previews, at commit e0121ef4.

**How it showed.** A device with a downlink of 1 Mbit/s lacked one item 59 s after the heal. That item was on its way.

**Cause.** Several versions of a document of 700 kB were erased apart. Three devices then made five salvages of 668 to 742 kB in turn, over 30 s, and the slow device fetched each whole. It also twice waited 10 s or more with its link nearly idle, which has not been traced.

A salvage is sent without its blobs, and the receiver copies its own. But it looked only at the first item that carried each blob, and a device that is catching up can hold that one without its content.

**Fix.** It prefers a copy whose content it holds. Several peers still sign such salvages, and each takes room until an admin's device trims it.

**Test.** `TestASlowDeviceFillsInASalvageFromAnotherThatItHolds`.
