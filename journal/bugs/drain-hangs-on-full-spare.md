# A drain waited without a word while the only spare had a full disk

**Found by** a tester, a model, on the real programs.

**How it showed.** `drain` neither ended nor exited 3. With the spare at its quota instead, it said why it was stuck.

**Cause.** A peer's offer counted only its quota. The drain took any learner for progress, and a peer that could not write mail for one that had yet to answer.

**Fix.** A peer whose disk refuses writes offers no room. The drain asks learners as it does spares, and counts no peer as an heir to mail while that cannot write. It goes on by itself once there is room.

**Tests.** `TestADrainIsStuckWhileTheOnlySpareHasAFullDisk` and `TestMailIsStuckWhileTheOnlyHeirHasAFullDisk`.
