# Erasing an old version withdrew the clean public story

**Found by** a reviewer (a model), who forced the other order in an existing test (R8).

**How it showed.** An admin published a clean update while the writer was offline, and the writer erased the old version. The link went dead when she returned.

**Cause.** A writer may not withdraw, so she wrote a recall, which covers all of a document's publications, heard of or not.

**Fix.** The recall that goes with an erasure of some versions names the versions that replaced them (`RecallBut`). It spares a publication of one of those, or of a successor.

The first fix recalled only the public version that she had seen. A tester (a model) showed that this leaks: an admin's crop of the erased photo stayed public. An update is safe only if it can be shown to come from the clean text.

**Tests.** `TestAnAdminsDeviceErasesWhatAWritersErasuresLeaveInThePublicScope` plays both orders. `TestAnErasureWithdrawsAnUpdateThatWasMadeFromTheErasedPhoto` has the crop.

**Cost.** One more note. An admin's device of an earlier release ignores it, and withdraws. An admin who erases offline still withdraws at once, and that wins over another admin's update.
