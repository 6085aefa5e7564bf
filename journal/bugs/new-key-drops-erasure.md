# A pending erasure was dropped when its device took a new key

- **Found by** a model tester.
- **How it showed.** An owner erased a document offline, and retired the desktop that had linked her laptop. The document came back everywhere, and the erasure stayed unconfirmed.
- **Cause.** An order that has not been carried out needs its signer to be live, which is what stops a thief's.
- **Fix.** Before a device gives up its key, it lists its pending erasures in its home. At the next start it signs the same orders with the new key.
- **Test.** `TestAPendingErasureOutlastsItsDevicesKey`.
- **Cost.** One small file. An erasure that was dropped so before this fix has to be made again, since the store cannot tell it from a thief's.
- **Later.** A source's space has keys of its own, and was missed at first. An alias now lists its erasures before it hands its home to another key: `TestAPendingErasureInASourcesSpaceOutlastsItsDevicesKey`.
