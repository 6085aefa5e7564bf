# A comment on an offline next draft kept a redacted name

**Found by** a model that was testing the fix for [unsent work](unsent-work-that-is-no-edit-kept-a-name.md).

**How it showed.** Bob, offline, renamed the story, saved the next draft at its path, and commented there with the name. After Ann's Redact the draft lost the name, and the comment kept it.

**Cause.** Unsent comments lost only the words that were redacted from their own document.

**Fix.** Whatever goes from such a draft also goes from the unsent remarks on it.

**Test.** `TestRemarksOnAnOfflineNextDraftLoseTheName`.

**Cost.** A suggestion for a passage of that draft which had the name can be read, but is not offered for accepting.
