# Search missed a form's fields and a workbook's text boxes

- **Found by** a model tester of the clients.
- **How it showed.** A name on the page gave no hit, and nothing was counted as skipped.
- **Cause.** Only a page's own commands and a sheet's cells were read.
- **Fix.** It reads a PDF's fields, comments and attachments; text boxes, charts, headers and embedded files of office files; and numbers without their commas.
- **Test.** `TestAPDFsFieldsCommentsAndAttachmentsAreRead`, `TestAWorkbookIsReadBeyondItsCells`.
- **Cost.** A page with annotations is read twice, and a sheet is unpacked twice.
