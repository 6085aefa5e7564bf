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

## Exit 0 for a space that nobody had asked

**How it showed.** Two people in a space without hosts could reach each other and no community peer. `offboard` exited 0, and one read what the other wrote a minute later. The model tester "tops" then found that a confined device served the person even while it was online, since it had no list.

**Cause.** Nothing in the network knew that the space existed, so unknown was taken for none.

| Option | Verdict |
|---|---|
| Serve a space without hosts only under a lease on the list | Such spaces are for working with no community peer in reach |
| Never exit 0 | The exit code would then say nothing |
| Each device says only that it has such a space | Any closed laptop among 60,000 would keep every suspension pending |
| The person's own device says so | It is the one device that cannot be trusted |
| One note for each space, which any of its devices closes | A second colleague who is cut off with the person still serves them |
| **Each device says whom it serves** | Chosen |

**Fix.** A member's device leaves a statement with its person's home peers. It has a tag for each person whom the device serves in a space that follows the list and has no host in the network. A tag is a hash of the device's key and a key that the members' secret gives for that person, which the keeper's poll brings. The suspension is pending while a statement from before it has the tag. The device takes the tag out once its removal of the person is confirmed, and a retired device's statement counts for nothing. A peer that has a matching statement compares it with the person's present home peers, so an old copy holds nothing up.

A device that has joined no list borrows the suspensions of the list that its space follows, and brings them in as any other does. A guest is shown no listings, so its device leaves to the members' a grant that is older than the space's following.

The new test failed in about one run of 30. A member's listing had reached only the peer that was then expelled, so the others refused his statement. A statement now comes with the listing.

**Test.** `served_test.go` in `internal/peer`. Two older tests expected exit 0 while such a device was off, and now expect 3.

**Cost.** A device with such a space sends one request when it attaches and when its colleagues change, and its home peer sends two. No other device sends anything. A colleague's closed laptop keeps `offboard` at exit 3, though the suspension takes effect everywhere else. The keeper is told what kind of device is awaited and not whose, since that would show who worked with the person. Home peers learn how many people a device serves in such spaces, and an operator who is a member can work out who. A confined device has no secret, so any of its home peers can. `follow-list off` avoids all that.

**What is left.** A device that has reached no community peer since it learned of the grant has told nobody, and the network then looks just as it would with no such grant. A guest's device leaves no statement, or any stranger could keep a suspension pending. A statement is lost if all three of its home peers leave the network while its device is away.
