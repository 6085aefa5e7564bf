# Erasing an old version withdrew the clean public story

**Found by** a reviewer (a model), who forced the other order in an existing test (R8).

**How it showed.** An admin published a clean update while the writer was offline, and the writer erased the old version. The link went dead when she returned.

**Cause.** A writer may not withdraw, so she wrote a recall, which covers all of a document's publications, heard of or not.

**Fix.** The recall that goes with an erasure of some versions names the versions that replaced them (`RecallBut`). It spares a publication of one of those, or of a successor.

The first fix recalled only the public version that she had seen. A tester (a model) showed that this leaks: an admin's crop of the erased photo stayed public. An update is safe only if it can be shown to come from the clean text.

**Tests.** `TestAnAdminsDeviceErasesWhatAWritersErasuresLeaveInThePublicScope` plays both orders. `TestAnErasureWithdrawsAnUpdateThatWasMadeFromTheErasedPhoto` has the crop.

**Cost.** One more note. An admin's device of an earlier release ignores it, and withdraws.

## When the eraser is an admin

Her device withdraws at once, and a withdrawal wins over an update that it had not seen. This is still so, and is a known issue.

| Option | Result |
|---|---|
| Withdraw, and let the other admin's device publish again | Not built. An automatic step would undo a withdrawal, and followers would have dropped their copies |
| Put off every withdrawal that is made without word from most hosts | Not built. With one host of three in reach, that host would not get it, and her laptop may be shut when the others return |
| Recall as a writer does, but only if the device is offline, another admin's device exists, and the clean text has left this one | Built, and undone the same day. It is `experiments/unfinished/put-off-withdrawal.patch` |

A tester (a model) showed two faults of the third. If she came back to one host of three and then shut her laptop, the erasure spread and the erased text stayed public, just as under the second. And if she published the clean text while still offline, the late withdrawal came after that publication and cancelled it. A story that is down by mistake can be published again, and a name that stayed public cannot be taken back.

**Test.** `TestAnAdminsOfflineErasureWithdrawsAtOnceAndSparesHerNextPublication` fails with the patch.
