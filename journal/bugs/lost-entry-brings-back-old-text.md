# A lost entry made the text before it current

**Found by** a tester, a model. One bad bit at the start of a cut's entry brought the name back: offline with no sign of damage, and online for good if the cut had not been sent.

**Cause.** Only listings and sending to new readers asked whether entries had vanished. The space then forgot the loss once it had been in sync, though a comparison cannot bring back what no other peer had.

**Fix.** Every read of a current text refuses until the space has been in sync. A device's store keeps a mark of the loss, which `status`, `verify` and the inbox show until it is accepted.

**Cost.** Offline, a damaged device gives a text only by its version, until the loss is accepted. A tester found that accepting it did not end that at first. The notice also appears when everything came back, since nothing says what was lost. It cannot name the document.

**Tests.** `TestALostEntryThatNoOtherPeerHadIsToldOfUntilThatIsAccepted`, `TestADeviceThatHasLostAnEntryGivesNoEarlierTextUntilItIsInSync`.
