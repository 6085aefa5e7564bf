# The guard forgot a download once its version was thinned

- **Found by** a model tester of the apps, as a lead. A test of real peers confirmed it.
- **How it showed.** A text was downloaded from a closed group during a spell of typing. After thinning and a restart, it went into the whole space with no question.
- **Cause.** The guard stored only the sums of versions that the device still had, so that none could confirm a guess at an erased text.
- **Fix.** It also stores the sum of a version that is gone, as long as the document is here and nobody has erased any of its versions.
- **Test.** `TestTheGuardRemembersADownloadThatWasThinnedButKeepsNoSumAfterAnErasure`.
- **Cost.** The device that downloaded a version keeps a hash of its start past the space's limit on history.
