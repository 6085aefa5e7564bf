# F20: a new file that a full disk cut short was sent

**Found by** a model tester, as a lead.

**How it showed.** The first blocks of a new file became a document, and the folder said `in sync`.

**Cause.** Only files that had a record were examined for it.

**Fix.** New files are examined too, and held, so that a restart does not send them.

**Test.** `TestANewFileThatAFullDiskCutShortIsNotSent`.

**Cost.** With under 64 MiB free, a whole new file whose size is a multiple of 4,096 bytes needs `folder allow`.
