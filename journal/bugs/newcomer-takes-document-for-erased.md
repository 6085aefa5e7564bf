# A newcomer took a document for erased, and ended its shares

- **Found by** a model tester, with a check of a record of requests.
- **How it showed.** Letting a writer in put out the guests of each story that had ever had a version erased.
- **Cause.** A document with no version and any erasure counted as erased. While a device catches up, an order can come ahead of the versions. Shares, public copies, moves and folders all ask that question.
- **Fix.** An order names the versions before and after its targets. The document counts as erased only if all of those are erased too. Thinning, and orders that only link, never make it so.
- **Test.** `TestADocumentWhoseVersionsHaveYetToComeIsNotTakenForErased`.
- **Cost.** None.
