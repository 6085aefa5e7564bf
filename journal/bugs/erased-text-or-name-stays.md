# An erased text or name stayed behind

- **Found by** testers, which are models.
- **How it showed.** After "Every peer has erased it", the text was in the history of `@public`, its name on every host, or its name and hash in a synced folder's index. Nobody was told of a dragged file's first document.
- **Cause.** Only an admin who erased, and knew of the publication, cleared the public history. A withdrawal carried the name. A folder's note of a file that had moved away named no document. Copies were looked for in one scope.
- **Fix.** An admin's device erases each public version whose source is erased, and replaces the withdrawals of an erased document by one with no name. The folder's note names its document. Deleted copies are looked for in every scope.
- **Tests.** `TestAnErasedWordIsNowhereThatAnyFeatureTookIt`, `TestAnAdminsDeviceErasesWhatAWritersErasuresLeaveInThePublicScope`, `TestErasingNamesTheDeletedDocumentThatAFileWasInAnotherScope`.
