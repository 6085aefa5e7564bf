# Recovery waited for a source's space that an heir had

- **Found by** a tester, which is a model.
- **How it showed.** `recover` and `device retire` exited 3 for good.
- **Cause.** Hosts said that someone was out only if they had once had a grant, and an owner has none. Recovery also took an alias with no space for one whose space had yet to arrive.
- **Fix.** Hosts say so of a former owner too. Recovery leaves such a space out, and `status` stops asking to finish the retirement there.
- **Once those hosts have gone,** their likely successors are asked, and as many must agree (`TestTheSuccessorsOfALostSpacesHostsEndTheWaitForIt`). Silence is no answer: hosts that are only cut off still serve the lost device. So a space with no hosts left waits until the person gives it up with `join --cancel`, which now also ends a recovery's wait, and takes a source's space (`TestASpaceWithNoHostsLeftIsAwaitedUntilThePersonGivesItUp`).
- **Test.** `TestRecoveryDoesNotWaitForASourcesSpaceThatAnHeirHas`.
