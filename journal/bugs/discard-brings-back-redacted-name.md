# Discarding a sent save brought back a redacted name

**Found by** a model tester (F3).

**How it showed.** A save dropped a colleague's paragraph, and was sent with a question. The colleague, offline, took a name out of that paragraph. `folder discard` then restored the paragraph with the name, and a new guest read it.

**Cause.** The discard wrote the very text that the save had replaced, as the save's child. To the merge the paragraph was new, so nothing had been taken out of it. Undoing a backup did the same.

**Fix.** Both write the latest text that was made from the replaced one without knowing of the save (`foldersync/takeback.go`). If several were made apart and each has what another took out, the discard is refused, and the question stays.

**Test.** `TestTakingASaveBackUndoesNoCutThatHadNotSeenIt`.

**Cost.** One walk of the document's history for each discard. If two colleagues only added to the replaced text, apart, the restored text has the additions of the later one.
