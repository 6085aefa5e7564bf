# Without hosts, retiring a lost laptop set aside all that only readers had

Readers no longer testify, and such work is [disputed](../verdicts.md). That closed what this page calls open.

**Found by** a model tester, on real processes.

**How it showed.** The owner of a space with no hosts and only readers lost her laptop, recovered, and retired it before the documents had come. All her work was then set aside.

**Cause.** A reader's receipt saves an owner's write there, but only a writer can vouch.

**Fix.** Before a reader says that it has the cut, it names what it had of that device (`replicate/testimony.go`). The owner's device stores that if the cut is still unconfirmed, and vouches when the items come.
Letting a reader vouch was rejected: one that is offline during the retirement can be given a thief's edit long afterwards.

**Tests.** `TestAnOwnersWorkThatOnlyReadersHaveOutlivesHerLaptop`, `TestAThiefsEditGainsNothingFromAReaderWhoMissedTheRetirement`.

**Cost.** A thief's edit that reaches a reader before the retirement is confirmed counts, as it does with a writer. Work that only a reader who was offline at the retirement has still goes to review.

**What the fix broke.** Its tester, a model, got a thief's edit counted after a confirmed retirement. A second device of the owner, or the first after a crash or a restore, still held the cut as unconfirmed, and believed a reader who had missed it.
Testimony is now heard only by the device that signed the cut, until it stops (`TestAThiefsEditGainsNothingFromAnOwnerWhoForgotThatTheRetirementWasConfirmed`). If it restarts before a reader has confirmed, the work goes to review.
That left out a retirement that was made before the space had come, which is only passed on there, and the tester showed the first bug again. The device now remembers whom it was the first to retire.

Another model tester broke that twice, on real processes. The owner's desktop had passed the retirement on and had it confirmed, and the device that made it later believed a reader who had missed it, so a thief's edit counted.
And what the device remembered went at a restart, so that all her work was set aside if she switched it off before the space came.
Now it must leave her no other device, by her card then and by the space's records when the reader speaks. It stores that with the store's incarnation, so a restart keeps it and a restored copy does not.
The test is `TestReadersTestifyToAPassedOnRetirementOnlyIfNoOtherDeviceCanHaveHadItConfirmed`.

**Still open.** If she has another device that lacks the work, and retires the laptop before the space has come, the work goes to review. The retiring device cannot tell a desktop that has been off from one that had the retirement confirmed out of its reach.
A thief's edit can [still count](thiefs-edit-before-a-retirement-is-passed-on.md) if she recovers on another device while the first is off.
