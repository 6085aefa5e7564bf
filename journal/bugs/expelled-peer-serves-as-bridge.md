# An expelled peer went on serving as a bridge

- **Found by** a tester, which is a model.
- **How it showed.** Devices still called their hosts through a peer that had been expelled.
- **Cause.** It was marked as down, and devices hear only of a peer that is gone, two minutes later.
  A device with no live bridge tried those that were gone, and took one of its own seeds for live once the directory had forgotten it.
- **Fix.** It is gone at once. A device asks its home peer for the signatures against any bridge that is gone, and remembers those that were expelled.
- **Cost.** A phone whose only bridge is expelled must be linked again, unless it has heard of another by then. A hostile home peer that lists two keys of its own can have a device drop a bridge while that is down.
- **What remains.** A device that has reached no other peer since cannot know. Connections that are open stay until they end.
- **Tests.** `TestADeviceDropsAnExpelledBridgeAtOnce`, `TestADeviceWithNoOtherBridgeTriesNoExpelledOne`.
