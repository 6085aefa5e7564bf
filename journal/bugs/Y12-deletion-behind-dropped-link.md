# A newcomer read a document whose deletion was still on its way

- **Found by** a model tester.
- **How it showed.** A writer made and deleted a document offline. Their link dropped after the document had gone up and before its deletion had, and a colleague listed it for a newcomer.
- **Cause.** Versions travel in order, and a reader who is in sync with the hosts cannot know that more are to come.
- **Fix.** A deletion that is made offline, of versions that are not saved, is also noted on a page. Unsaved notes are sent before the first unsaved version. A reader who has the page withholds the document until the deletion comes, someone edits it, or the writer is removed.
- **Test.** `TestADeletionHoldsThoughTheLinkDropsBeforeItIsSent`.
- **Cost.** One small note for each such deletion. A document that was saved before the writer went offline is still listed by a granter who has not heard of its deletion.
