# An append after a rename begins another document

**Found by** a model tester.

**How it showed.** A program appended to a log by its path after a colleague had renamed it. The answer was a success, and a new document had only the appended bytes.

**Cause.** A run to the end counts as empty if there is no base. The Go client documents that, and the API page said that it fails.

**Fix.** It fails if a document that had the path lives on elsewhere. Refusing every append with no base would have broken programs that begin a log with `KeepAll`. The first append to a new path now reads the former paths of the scope, as an import does.

**Test.** `TestAnAppendBeginsNoDocumentWhereOneHasGoneElsewhere`.
