# Erasing an old version withdrew the clean public story

**Found by** a reviewer (a model), who forced the other order in an existing test (R8).

**How it showed.** An admin published a clean update while the writer was offline, and the writer erased the old version. The link went dead when she returned.

**Cause.** A writer may not withdraw, so she wrote a recall, which covers all of a document's publications, heard of or not.

**Fix.** The erasure of some versions recalls only the public version that she saw, and those before it (`RecallVersion`). An update that was made from an erased version comes down as before.

**Test.** `TestAnAdminsDeviceErasesWhatAWritersErasuresLeaveInThePublicScope` plays both orders.

**Cost.** A new kind of note. An admin's device of an earlier release ignores it, and withdraws only what was published from the erased version itself. An admin who erases offline still withdraws at once, and that wins over another admin's update.
