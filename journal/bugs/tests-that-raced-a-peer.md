# Tests of the peer that failed now and then

## A restart seemed to undo an expulsion

**Found by** CI, in `TestItTakesTwoMembersToExpelAThirdWhoseSpacesThenMove`.

**Cause.** The test was wrong. It restarted the first signer once the expelled host had been replaced. But the second signer and the expelled host are a majority, and can do that before gossip has brought the second signature to the first.
A signature takes effect only once it is on disk, so nothing was forgotten. The test passed 820 runs under load, and failed 5 of 5 with CI's two messages when that signature was held up for two seconds.

**Fix.** The test waits until the peer knows of the expulsion. It then stops every peer, so that none can tell it again. It passes with the signature held up, and fails when the signatures are not saved.

## A colleague's edit reached a guest who was typing

**Found by** a model that ran the tests of `guests_typing_test.go` on busy cores. About one run in 100 failed, for two reasons.

**Cause in the tests.** They restart the admin's device, and the guest typed before its keeper had begun to watch the share. A keeper knows only of the typing that it has seen. The tests now wait until it has passed a text on.

**Cause in the product.** A round decided whether to wait for a pause from the versions that it found at its start, and then passed on whichever was current. An edit that came in between went to the guest at once, where it could clash with their next save. That happened in one of 1,080 runs.

**Fix.** A round that finds such an edit, while a guest is typing, leaves it to the next round. An erasure still waits for nobody.

**Test.** `TestAnEditThatComesDuringARoundWaitsForTheGuestsPause`.
