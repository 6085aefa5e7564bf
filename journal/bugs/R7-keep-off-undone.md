# A source's space came back to the device that it was kept off

**Found by** a model tester.

**How it showed.** After another device was retired, the travelling laptop was given a new key of the alias, and fetched the space.

**Cause.** Its key stood below the retired one, and any device with no live key was owed another.

**Fix.** The space's records say which keys were excluded, and their holders are owed nothing. A key is replaced only on current records. `recover` and `retire` on the kept-off device take no new key either. A device that finds one of its keys excluded while it runs another gives that up too, which mends a home that the bug has hit.

**Test.** `TestASourcesSpaceStaysOffADeviceWhenAnotherIsRetired`.

**Cost.** A key that went with a retired device is replaced only while the hosts are in reach.

**A second way.** A device that retires the one that linked it takes a new key, which no exclusion named, so every space came back. `TakeOwnKey` now has the recovery key exclude the new key in each such space before anyone hears of that key, and gives it an excluded key of each such alias. `device renew` still brings the spaces back. The test is `TestSpacesStayOffADeviceThatRetiresTheOneThatLinkedIt`.
