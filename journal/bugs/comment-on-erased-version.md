# A comment on an erased version was said to be about a passage that had been cut

- **Found by** a model tester of the apps.
- **How it showed.** A comment made offline, on a version that was erased meanwhile, read "A passage that is no longer in the text", though its words still were.
- **Cause.** A passage that could not be looked for was reported as one that was not there.
- **Fix.** The command and the web app say that it cannot be found, and why. It cannot be placed: a comment holds none of the words and no hash of them, so that an erasure leaves nothing of them.
- **Test.** The comments of `e2e/testdata/documents.txtar`.
