# A refused erasure destroyed comments and history

- **Found by** a tester, which is a model.
- **How it showed.** A writer erased her story offline, after a colleague had edited it. The hosts refused and the story came back, without its comments, the history from before a move, or its latest 8,192 versions.
- **Cause.** One request made several orders, and the hosts judged each by itself.
- **Fix.** The last order [leads the others](../erasing.md#one-request-one-outcome), and none is carried out before it.
- **Tests.** `TestARefusedErasureLeavesTheCommentsAndTheHistoryBeforeAMove`, `TestALongErasureIsRefusedAsAWhole`, `TestAnErasureThatStopsHalfWayDestroysNothing`.
