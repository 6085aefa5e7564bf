# A moved document's history waited for its eraser

- **Found by** a tester, which is a model, while trying to break [an earlier fix](refused-erasure-destroys-comments.md).
- **How it showed.** An admin erased a moved document and went offline before that was confirmed. The document went, and its history in the old space stayed until she returned.
- **Cause.** Only the signer could tell the old space that the erasure in the new one was in force.
- **Fix.** Any device or host that is in both spaces tells it.
- **Test.** `TestTheHistoryInAnotherSpaceGoesThoughTheEraserHasGoneOffline`.
