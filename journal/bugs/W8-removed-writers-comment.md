# W8: a removed writer's offline comment was lost without a word

**Found by** the model tester "browser".

**Cause.** The export of unsaved work opened each version as a document. A comment does not open as one, and that error was taken for "some other kind of item".

**Fix.** Each unsaved comment is exported as a text file, beside the documents.

**Test.** `TestAnUnsavedCommentIsExportedWhenAccessIsLost`.

**Cost.** None.
