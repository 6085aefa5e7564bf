# A device that was away could not accept the new hosts after a hand-over

**Found by** a model tester, in two ways. Release 0.4.0 has both.

**How it showed.** A writer's laptop was off while every host that it knew was replaced, and the space changed owners. It then reached the new host, and stayed "behind" for good with its writes unsaved.

| After | Cause | Fix |
|---|---|---|
| `host abandon` | The owner's signature was taken only from someone who is an owner now | A former owner's counts for a change that the succession had seen. One that crossed it does not, so an ousted owner can settle nothing new |
| A spell without hosts | Only the device that dismissed the last host carried its vote to the next, and only until it restarted | In a space that has ever lost all its hosts, every device brings the former hosts' votes that it has to the hosts. While there are none it brings them to the owners' devices |

**Test.** `TestAnOverrideOutlastsAHandOver`, `TestAFormerOwnersOverrideCountsOnlyForWhatTheHandOverHadSeen` and `TestTheLastHostsVoteReachesTheNextOne`.

**Cost.** In such a space a device that has those votes sends them once on each connection to a host. A space that is stuck mends once such a device is online, and otherwise by `host abandon`.
