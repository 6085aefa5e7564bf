# A failed read hid a public copy from its withdrawal

- **Found by** a model, reading the code.
- **How it showed.** While the store could not be read, a withdrawal said that the document "has no public copy". A deletion could go ahead without taking the copy down.
- **Cause.** The register of publications passes over each note and version that it cannot read, since many are not for this device. It did the same when the disk failed.
- **Fix.** `Vault.WithEveryRead` fails a search during which any read failed. A withdrawal, the takedown before a deletion and the background withdrawal search under it. The last is tried again.
- **Test.** `TestAFailedReadHidesNoPublicCopyFromAWithdrawal`, which covers the first of those.
- **Cost.** A read that fails elsewhere on the device at that moment also refuses the request.
- **The same elsewhere.** `erase` and `mv` look for public copies under it, and for guests' copies and groups, before they change anything. If a read fails later in an erasure, it says that a copy may have been overlooked.
  `TestAFailedReadHidesNoPublicCopyFromAnErasureOrAMove` fails each read in turn. The guests' half has no test.
