# A5: renaming what a source sent made it the reporter's

- **Found by** a model tester of the web app.
- **How it showed.** After the reporter renamed or edited a source's message, both sides saw it as the reporter's, and as the latest.
- **Cause.** The conversation went by the author and time of the current version.
- **Fix.** It goes by the document's history. A renaming changes only the name, and an edit by the other side is shown as a remark of its own.
- **Test.** `TestWhatASourceSentStaysTheirsWhenItIsRenamedOrEdited`.
- **Cost.** One more request to the peer for each document on the page.
