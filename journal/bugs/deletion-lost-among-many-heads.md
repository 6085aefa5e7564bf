# A deletion was lost among 64 concurrent versions

- **Found by** a model tester.
- **How it showed.** An application made 64 branches of a document while its owner deleted it offline. The document was back on every device, with nothing to review.
- **Cause.** The vault opened only the first 64 heads, and longer histories come first.
- **Fix.** It opens them all.
- **Cost.** Reading a document takes time in proportion to its heads, however many there are.
- **Test.** `TestADeletionWinsAmongAnyNumberOfConcurrentVersions`.
