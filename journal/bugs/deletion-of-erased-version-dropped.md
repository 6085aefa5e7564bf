# A deleted file came back if its version had been erased or thinned

- **Found by** a model, while narrowing an earlier fix.
- **How it showed.** A file was deleted while the peer was off. A colleague edited the document and erased the file's version. The file came back.
- **Cause.** The deletion had no version to follow, and was dropped.
- **Fix.** It follows none, so all that is left waits for review.
- **Tests.** `TestADeletionCoversNoEditIfTheFilesVersionWasErased`, which expected the file back, and now expects the edit in review.
