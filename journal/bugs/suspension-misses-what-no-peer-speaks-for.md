# A suspended person read on where no community peer spoke for the space (T20, T23)

**Found by** model testers of members and teams. The first of the three was found by reading, and then shown by its test.

**How it showed.** `offboard` exited 0, and the person got a later story in three ways.

| The space | Cause | Fix |
|---|---|---|
| Has no hosts, and a writer comes back online with new work | Her device reached his before it had heard of the suspension, or while it waited its turn to bring that in | A device that has reached another first asks its home peer, and brings in what would cut that other off. Other colleagues are not held up for the cut, so it still hears from them before it signs |
| Has only an expelled host | Gossip shuts that host out, so it never heard | It follows the suspensions through a home peer, as any device may |
| Has only a host that was written off, and is cut off with its people | The poll left that host out | It counts as a peer that has not answered, until it is back, expelled, or forgotten after a week |

**Test.** `TestADeviceThatWasAwaySendsASuspendedPersonNothingInASpaceWithoutHosts`, `TestAnExpelledHostBringsInASuspensionWithNoOwnerOnline` and `TestASuspensionIsPendingWhileAPeerThatWasWrittenOffMayServe` fail without the fixes. `TestASpaceWithoutHostsThatFollowsTheListSyncsWithNoHomePeerInReach` shows that work goes on in a shutdown.

**Cost.** Only a member who has a space without hosts pays: one ping of the home peer when a connection to another device opens. Where dials of the community peers hang, that connection waits for 10 s. In virtual time the first delivery then took 11 s, where it had taken 2 ms. After a provider is written off, `offboard` exits 3 for up to a week unless its peers are expelled.

**What is left.** A device that reaches the person and no community peer cannot hear, and nor can the device of someone who is not on the list. `e2e/known/cut_off_device_misses_suspension.py` shows the first. These ways out were weighed, and not built.

| Option | Why not |
|---|---|
| Serve a space without hosts only under a lease on the list | Such spaces are for working with no community peer in reach |
| Have devices tell their home peers who is in such spaces, so that `offboard` can wait for them | It gives away who works with whom, and one closed laptop keeps a suspension pending for good |
| Never exit 0 | The exit code would then say nothing |
| Have a guest's device follow the list of its space | It could be done. A device keeps one list, and much takes having it for being a member |
