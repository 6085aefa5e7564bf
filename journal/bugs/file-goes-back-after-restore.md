# A synced file went back to an old draft while a restored store caught up

- **Found by** a model tester of the core, from an alarm of `promise_check.py` at seed 881001.
- **How it showed.** A device's store was put back from an early copy. While the rest was fetched, a file with draft 150 showed an earlier draft for up to a second.
- **Cause.** The folder asked the store whether the file's version was back, and then wrote the version that it had listed earlier in the same pass.
- **Fix.** A listed version that the file's own builds on is written only if the store still calls it current. Otherwise the document is listed again.
- **Test.** `TestAFileDoesNotGoBackWhileARestoredStoreCatchesUp`.
