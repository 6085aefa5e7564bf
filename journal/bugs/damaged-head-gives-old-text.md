# An earlier text stood in for a damaged latest version

- **Found by** a model tester, who damaged an entry under a running device. The first `get` gave the text from before a redaction as current, and `publish` and `share` sent it out.
- **Cause.** If no head opens, the vault shows the latest version that does, so that a malformed one hides nothing. It did so for damage too, and only set a flag that few callers read.
- **Fix.** Asking for a document's current version fails with `damaged`, by ID or by path, as do a rename, a copy and declining an edit. A listing marks the document, and an export or a zip then asks for its current version, not the listed one. Its history, a version by its ID, `put` and `restore` are not held up.
  Once no peer has supplied the version, another head will do, but never an earlier text.
- **Test.** `TestNoEarlierTextStandsInForADamagedLatestVersion`, which fails without the fix.

## What a second model tester found

With real processes, commits that keep chunks, suggestions, bundles and synced folders gave out no earlier text. Three things did go wrong, and each test fails without its fix.

| What happened | Fix | Test |
|---|---|---|
| After a restart had lost the whole entry, an offline `share` or `mv` sent the text before it. A device that has merely missed a redaction does the same, but this one had shown it to its user | They, `cp` and `publish` refuse for as long as `ls` does | `TestADeviceThatHasLostAnEntryGivesNoTextToNewReadersUntilItIsInSync` |
| A conversation skipped a version that it could not read, and showed the words before it. This was found by reading | That version stands for the turn, which is then shown as a file | `TestAConversationShowsNoEarlierTextInPlaceOfOneThatCannotBeRead` |
| A search dropped the document in silence | It names the scope as partly left out | `TestASearchSaysThatItLeavesOutADamagedDocument` |

**Left.** A lost entry is forgotten once the space is current, even if no peer had it. To tell of that, a device needs a notice that lasts until its user has seen it.
