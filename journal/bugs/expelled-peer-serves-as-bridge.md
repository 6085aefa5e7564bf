# An expelled peer went on serving as a bridge

- **Found by** a tester, which is a model.
- **How it showed.** Devices still called their hosts through a peer that had been expelled.
- **Cause.** It was marked as down, and devices hear only of a peer that is gone, two minutes later.
- **Fix.** It is gone at once.
- **What remains.** A device that knows no live bridge still tries those that are gone, since it could never learn of another. Connections that are open stay until they end.
- **Test.** `TestADeviceDropsAnExpelledBridgeAtOnce`.
