# A leaver who was let back in showed a head that nobody else did

**Found by** seed 2138 of the fault schedules.

**How it showed.** A writer left while offline, restarted, and was let back in before her copy was erased. Her device went on showing her last edit, which all others had set aside.

**Cause.** A remover holds its view until its cut is confirmed. If it did not hold the scope at that moment, nothing ended the view later.

**Fix.** The scope is then marked to be recounted when it is held again.

**Test.** `TestALeaverWhoIsLetBackInAfterARestartShowsWhatTheOthersShow`.
