# `erase` did not name a copy that had been edited since

- **Found by** reading the code.
- **How it showed.** The erased text stayed in the copy's history, and the user was not told.
- **Cause.** Only the last content of other documents was compared.
- **Fix.** Their first is compared too.
- **Test.** `TestErasingNamesACopyThatWasEditedSince`.
- **Cost.** An erasure reads the history of each edited document in its scope.
