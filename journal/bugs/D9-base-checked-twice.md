# Two writes on one base both succeeded

**Found by** the model testers "clients" and "history".

**How it showed.** One named the path and one the ID. A `put --base` also succeeded though a colleague's version came during its upload.

**Cause.** The lock was keyed by the name that the caller used, and the base was checked only at the start.

**Fix.** The lock is on the document. The base is checked again once the content has been read.

**Test.** `TestOfTwoWritesOnOneBaseOneSucceedsHoweverTheyNameTheDocument`, `TestAConditionalWriteFailsIfItsBaseIsReplacedDuringTheUpload`.

**Cost.** One more look at the current version in each conditional write.
