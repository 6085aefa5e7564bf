# After a restart, a light device could not read a renamed document

- **Found by** a model tester's churn driver. The fix for [D18](D18-erasure-fills-light-device.md) had made it.
- **How it showed.** A small story was renamed, and the version before was erased. The device dropped the content for room, and restarted. `get` then said that the content ended early.
- **Cause.** The rename's content is in a salvage, whose body says which blobs it stands for. A start reads that body for stored items, but did not for stripped ones, since no salvage used to be stripped.
- **Fix.** It reads it for those too.
- **Test.** `TestALightDeviceReadsASalvagedTextThatItDroppedBeforeARestart`. It also showed that such a dropped text was listed as being on the device, since only the erased item was asked about. That is fixed too.
