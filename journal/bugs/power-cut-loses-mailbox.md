# A power cut at the only home peer destroyed a person's list

**Found by** a tester, a model. Recovery found no spaces.

**Cause.** Cards and lists were acknowledged with no fsync.

**Fix.** All mail is written durably.

**Cost.** Two fsyncs on a home peer for each new card or list.

**Tests.** `TestAHomePeerKeepsCardsAndListsDurably`.
