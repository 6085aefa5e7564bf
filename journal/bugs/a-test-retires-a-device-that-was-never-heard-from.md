# A test retires a device that was never heard from

**Found by** CI, which failed once.

**How it showed.** `TestARetiredDevicesListOnlyAddsSpaces` got "you have no device".

**Cause.** A key joins a chain only with its own signature, so a device that links another knows it only once that one has been heard from. The test stopped the first device too early. The refusal was right, but its words were not.

**Fix.** `linkedDevice` waits for that in every test, and the refusal names the cause.

**Test.** `TestARetiredDevicesListOnlyAddsSpaces`.
