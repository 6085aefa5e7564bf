# A PDF's attachment and a header that was switched off were published unasked

- **Found by** a model tester of the clients. Reading the code for the same mistake found Word's and Excel's headers for first and even pages, and the fix's own tester the header of a page style that no page uses.
- **How it showed.** Strangers got a source's name from a text file attached to a PDF, and from a spreadsheet's header that neither showed nor printed. A row that LibreOffice tracked as deleted stayed in its table.
- **Cause.** The cleaner examined an attachment for metadata, but took its content for something on show. It took every header for one on show.
- **Fix.** An attachment stays and is asked about, since it may be the point of the file. A header or footer that no page uses is removed. A tracked row is asked about, because its style does not say whether it was added or deleted.
- **Test.** `TestExamine`, with the examples of remnants_test.go.
- **Cost.** Every PDF with an attachment needs consent.
