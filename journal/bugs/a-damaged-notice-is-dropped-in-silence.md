# A damaged notice is dropped in silence

**Found by** a model tester.

**How it showed.** One bad bit in the outbox, and someone who had been let in never heard of the space. The granter was told nothing.

**Cause.** The outbox was read like the post office, whose parcels have other copies.

**Fix.** The file is kept, and `status` names the loss until `verify --accept-loss`. The notice itself cannot be recovered.

**Test.** `TestADamagedNoticeIsNamedUntilItsLossIsAccepted`.
