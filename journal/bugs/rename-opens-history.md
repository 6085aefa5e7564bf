# An offline rename opened a deleted or redacted text to a newcomer

- **Found by** a model tester.
- **How it showed.** A colleague renamed a draft while offline. Its author deleted it, or cut a name from it, and let someone in without history. When the colleague came back, the newcomer read the old text.
- **Cause.** A rename repeats its parent's text, and counted as an edit. So it won over the deletion, or was current until it was joined with the redaction, and its key was listed for everyone.
  A synced folder also wrote such a rename after it had caught up, under a key that the newcomer had.
- **Fix.** A head that only renames a text which another head has replaced or deleted is *belated*, and is passed over when the current version is picked. An inventory withholds it under that reason.
  A rename of an erased text is held back until a writer has replaced it. A folder that knows of a later version renames that one, and writes nothing to a deleted document.
- **What failed.** Writing a second deletion over both heads would show the document's name to the newcomer. Withholding the rename while members list it would hide a live document.
- **Tests.** `TestARenameOpensNoTextThatHadGoneBeforeAGrant`, `TestARenameLosesToADeletionThatItCrossed` and `TestAFileThatWasRenamedWhileThePeerWasOffWritesNoOldTextAgain`.
- **Cost.** A rename no longer saves a document from a deletion that crosses it; `restore` brings it back. Showing a document with such heads reads its whole history.
- **Left.** A rename by 0.4.0 is stored as an edit, and stays one. A device that has heard of the grant, and renames before the deletion reaches it, writes under the newcomer's key, as an edit would.
