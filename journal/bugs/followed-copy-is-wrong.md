# A followed story was served damaged, or after its withdrawal

**Found by** a tester, a model. One bad bit turned "1 million" into "9 million". On a full disk, a withdrawn story stayed current.

**Cause.** A copy was checked only as it arrived. A story stopped being stale when a host answered, before the answer was stored.

**Fix.** Each copy has a checksum, and is checked whole before it is served. A damaged one is fetched again, or refused. A story is stale from the start of the peer until a host's answer is stored. A withdrawal removes the copy even if nothing can be written.

**Cost.** Each read goes through the copy twice. A copy from 0.6.0 is fetched once more, and until then only its size is checked.

**Tests.** `TestADamagedCopyOfAFollowedStoryIsFetchedAgainOrRefused`, `TestAWithdrawalThatCannotBeStoredStillEndsAFollowedStory`.
