# Tests of the peer that failed now and then

## A restart seemed to undo an expulsion

**Found by** CI, in `TestItTakesTwoMembersToExpelAThirdWhoseSpacesThenMove`.

**Cause.** The test was wrong. It restarted the first signer once the expelled host had been replaced. But the second signer and the expelled host are a majority, and can do that before gossip has brought the second signature to the first.
A signature takes effect only once it is on disk, so nothing was forgotten. The test passed 820 runs under load, and failed 5 of 5 with CI's two messages when that signature was held up for two seconds.

**Fix.** The test waits until the peer knows of the expulsion. It then stops every peer, so that none can tell it again. It passes with the signature held up, and fails when the signatures are not saved.
