# C17: an import into `@public` showed each file's date

- **Found by** a model tester of the clients.
- **How it showed.** A follower was given the date of the original file.
- **Cause.** Only `publish` and `mv` left the date out. Any other write passed it into the public manifest.
- **Fix.** The vault dates every public version by when it is written.
- **Test.** `TestAPublicDocumentHasNotItsFilesDate`.
- **Cost.** Versions that are public already keep their dates.
