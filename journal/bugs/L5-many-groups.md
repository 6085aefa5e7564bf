# L5: with 4,500 groups, a restarted host never caught up

**Found by** the model tester "review".

**How it showed.** A host that had missed one write stayed "behind" for minutes, and its readers stayed at "comparing".

**Cause.** A channel began a comparison for every set at once, two for each group between hosts. That overflowed its queue of 8,192 small messages, which closes the link. The next link did the same.

**Fix.** At most 2,048 comparisons are under way on a channel, and none begins while the queue is half full. The rest wait their turn.

**Test.** `TestARestartedHostCatchesUpInASpaceWithThousandsOfGroups`.

**Cost.** Up to a second more for each thousand groups, after a reconnection.
