# A9: `init` kept an identity whose secret was never shown

- **Found by** a model tester of the kinds of fault in public reports.
- **How it showed.** With an output that could not be written, `init` failed and left an identity that nobody could recover.
- **Cause.** The home was made first.
- **Fix.** The secret is printed first, and the home is made only if that worked.
- **Test.** `TestInitMakesNoIdentityWhoseSecretCannotBeShown`.
- **Cost.** None.
