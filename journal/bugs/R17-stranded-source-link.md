# A source's unused link could not be replaced once its device was retired

**Found by** a model tester, in the browser.

**How it showed.** No other device would make a new link for that space.

**Cause.** Only the file on the device that made the link could say that it had admitted nobody.

**Fix.** The records now say so. Once the founding device is retired, any device with current records may make a new link.

**Test.** `TestASourcesUnusedLinkCanBeReplacedOnceItsDeviceIsRetired`.

**Cost.** The source must be sent the new link. Replacing a link takes the hosts.
