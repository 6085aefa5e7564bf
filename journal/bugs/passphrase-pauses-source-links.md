# A change of passphrase paused open links to sources

- **Found by** a tester, which is a model.
- **How it showed.** The source could not get in, and `status` spoke of a restored backup.
- **Cause.** Sealing rewrites the aliases' file, so their stores pass for copies.
- **Fix.** An alias's invitations go by the home's main store, which notices a restore of the home and outlasts sealing.
- **Test.** `TestAChangeOfPassphraseLeavesASourcesLinkOpen`.
