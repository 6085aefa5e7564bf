# Erasing the current version locked out a reader without history

- **Found by** a model tester.
- **How it showed.** After the current version was erased, such a reader could not list the space.
- **Cause.** The version before it counted as listed, though only on a page for readers with history.
- **Fix.** The current version counts as listed only on pages that every reader can get to. The reader asks after each erasure.
- **Test.** `TestAReaderWithoutHistoryGetsWhateverBecomesCurrentAndNothingElse`.
- **Cost.** None.
