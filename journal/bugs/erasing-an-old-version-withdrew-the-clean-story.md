# Erasing an old version withdrew the clean public story

**Found by** a reviewer (a model), who forced the other order in an existing test (R8).

**How it showed.** An admin published a clean update while the writer was offline, and the writer erased the old version. The link went dead when she returned.

**Cause.** A writer may not withdraw, so she wrote a recall, which covers all of a document's publications, heard of or not.

**Fix.** The recall that goes with an erasure of some versions names the versions that replaced them (`RecallBut`). It spares a publication of one of those, or of a successor.

The first fix recalled only the public version that she had seen. A tester (a model) showed that this leaks: an admin's crop of the erased photo stayed public. An update is safe only if it can be shown to come from the clean text.

**Tests.** `TestAnAdminsDeviceErasesWhatAWritersErasuresLeaveInThePublicScope` plays both orders. `TestAnErasureWithdrawsAnUpdateThatWasMadeFromTheErasedPhoto` has the crop.

**Cost.** One more note. An admin's device of an earlier release ignores it, and withdraws.

## When the eraser is an admin

Her device withdrew at once, and a withdrawal wins over an update that it had not seen.

| Option | Result |
|---|---|
| Withdraw, and let the other admin's device publish again | Not built. An automatic step would undo a withdrawal, and followers would have dropped their copies |
| Put off every withdrawal that is made without word from most hosts | Not built. With one host of three in reach, that host would not get it, and her laptop may be shut when the others return |
| Recall as a writer does, but only if the device is offline, another admin's device exists, and the clean text has left this one | Chosen. In any other case no clean update can have been missed, or a peer can take the withdrawal now |

In those same circumstances a device that is connected first hears from the hosts, so a laptop that has just woken sees the update.

**Test.** `TestAnAdminsOfflineErasureSparesOnlyACleanUpdate` plays a clean update, one with the name, and none. The other admin is off when she returns.

**Cost.** That withdrawal leaves after her catch-up and not before it, and a bundle carries only the recall. `erase` says that the copy is still up, and `publish withdraw` is immediate as before. So is Redact, whose preview says that the story will be withdrawn.
