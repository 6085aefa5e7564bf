# D4: retiring a laptop brought back a limit on history

- **Found by** a model tester, by reading the code.
- **How it showed.** A limit was set on one device and lifted on another. Retiring the second brought the limit back.
- **Cause.** A note counted only while its device was an owner's. Names of spaces and groups had the same fault: a renaming was undone when its admin left.
- **Fix.** Both go by the author's rights at the note's heads. Nothing shows whether a note was written before the retirement, so a former owner's device can only lift or lengthen a limit. Believing it fully would let a stolen laptop erase history. A limit that was set in time still outlasts its device, since the owner's other devices repeat it as soon as they hear of it.
- **Test.** `TestRetiringADeviceChangesNeitherANameNorALimitOnHistory`.
- **Cost.** A limit that none of the owner's other devices had heard of must be set again. A former admin with a changed program could date a renaming back, which any admin can rename over.
