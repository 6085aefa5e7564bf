# A removed writer could lock a document again and again

- **Found by** a model that read the code.
- **How it showed.** With a changed program she signs an edit under her old grant, and her own word that it was saved. The document has no text until a writer declines it, and she can then sign the next.
- **Cause.** Any dispute counted. An author's own word cannot just be ignored, since after a crash it may be all that shows a write to have been saved.
- **Fix.** Her word takes the text away only until a writer has decided on one such version of that document. Later ones are set aside for review. That holds whether she gives it in a receipt, a verdict or a vouch, and from any of her devices.
- **Test.** `TestARemovedWritersOwnWordDisputesADocumentOnlyOnce`.
- **What is left.** She can do it once for each document. A second past or present member who also runs a changed program can dispute each of her edits.
