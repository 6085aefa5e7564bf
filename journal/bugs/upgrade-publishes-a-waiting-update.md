# An update that release 0.6.0 signed offline went public unchecked

- **Found by** a model tester.
- **How it showed.** An editor updated a public story offline, and upgraded. A colleague then cut a source's name. When the editor came online, the public read the name.
- **Cause.** Release 0.6.0 signed an update for everyone at once, and the new release uploaded it like any other write.
- **Fix.** Before a device calls any peer, it erases such updates and stores a deferred publication in their place. That goes through the door. A second byte in a copy's mark now tells it from an old one.
- **What remains.** An update that was written while a peer seemed to be in reach may already be public, and erasing it could bring an older text back. So that copy is also withdrawn, until the update has been through the door. What is still sent is an update on top of which the public copy itself was edited or withdrawn.
- **Test.** `TestAnUpdateThatAnEarlierReleaseSignedOfflineGoesThroughTheDoor`.
