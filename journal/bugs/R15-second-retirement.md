# A second device could not be retired from a source's space

**Found by** a model tester, in the browser.

**How it showed.** The command failed for ever, and each press of the button added a device.

**Cause.** It tried to retire a key that had gone with the first device, and that the alias's card no longer listed. The page took a new key before every try.

**Fix.** Keys that went with another are passed over. The page takes a key only when the peer says that it needs one.

**Test.** `TestOneDeviceAfterAnotherIsRetiredFromASourcesSpace`.

**Cost.** None.
