# An archive's names kept the account

- **Found by** a model tester of the clients.
- **How it showed.** Every member of a cleaned tar began with `home/` and the account, and nothing asked.
- **Cause.** Archivers drop the first slash, by which such paths were known.
- **Fix.** Such a name is reported, and so asked about. It is not cut, since `home/img/` may be a web site's folder.
- **Test.** `TestExamine`, with the examples of remnants_test.go.
- **Cost.** An archive with such an innocent folder is asked about too.
