# An earlier text stood in for a damaged latest version

- **Found by** a model tester, who damaged an entry under a running device. The first `get` gave the text from before a redaction as current, and `publish` and `share` sent it out.
- **Cause.** If no head opens, the vault shows the latest version that does, so that a malformed one hides nothing. It did so for damage too, and only set a flag that few callers read.
- **Fix.** Asking for a document's current version fails with `damaged`, by ID or by path, as do a rename, a copy and declining an edit. A listing marks the document, and an export or a zip then asks for its current version, not the listed one. Its history, a version by its ID, `put` and `restore` are not held up.
  Once no peer has supplied the version, another head will do, but never an earlier text.
- **Test.** `TestNoEarlierTextStandsInForADamagedLatestVersion`, which fails without the fix.
