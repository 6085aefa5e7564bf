# C14: sharing a document again dropped the guest's last day

- **Found by** a model tester, in the web app.
- **How it showed.** For someone who had the document already, the dialog showed "Can read" and no day. Confirming it replaced their terms.
- **Cause.** The dialog did not load the document's shares.
- **Fix.** It shows the chosen person's present terms, and keeps the end exactly if the day is left alone.
- **Test.** `TestSharingADocumentAgainKeepsTheGuestsTerms`, in Chromium.
- **Cost.** None.
