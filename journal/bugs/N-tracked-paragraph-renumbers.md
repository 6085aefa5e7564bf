# A paragraph that was deleted with Track Changes came back empty

- **Found by** a model tester of the clients.
- **How it showed.** The public copy had an empty clause 2, and every later clause had the wrong number.
- **Cause.** The mark on the paragraph's end was dropped, which rejects that deletion. So it was for rows and cells.
- **Fix.** A paragraph whose end was deleted is joined to the next. Deleted rows and cells go, and so does a table with no row left.
- **Test.** `TestTrackedDeletionsOfParagraphsAndRowsAreAccepted`.
- **Cost.** None.
