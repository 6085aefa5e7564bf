# A newcomer without history read what had gone before the grant

**Found by** a tester, a model. He read a cut name in the edit of a writer whose link dropped between the grant's records and the cut. He read a story that an offline granter did not know to be deleted, and a public version that had lost to another.

**Cause.** Records travel ahead of items, and an edit was sealed for every reader that its author knew of. A grant did not wait for the hosts. The gate took every head of a public document for current.

**Fix.** An edit stays behind the horizon unless newcomers have one of its parents. A grant without history passes [the door](../one-door.md). The gate sends a stub for a public head with a lower serial than another.

**Tests.** `TestAnEditByAWriterWhoHasTheGrantButNotTheCutIsKeptFromTheNewcomer`, `TestNoWayOutPassesADoubt`, `TestAnAdminWithoutHistoryIsNotGivenAPublicVersionThatLost`.
