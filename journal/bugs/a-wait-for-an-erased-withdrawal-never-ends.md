# A wait for an erased withdrawal never ends

**Found by** a test that failed twice on busy cores.

**How it showed.** A writer's erasure of a published story said after 30 s that most hosts might still serve it.

**Cause.** By reading, since 40 more runs passed: an admin's device withdrew the copy, and then put a withdrawal with no name in its place. The writer went on waiting for the hosts to confirm the first, which they had erased.

**Fix.** A wait ends when its item is erased, and the request then waits for the withdrawal that is current.

**Test.** `TestAWaitForTheHostsEndsWhenItsVersionIsErased`.
