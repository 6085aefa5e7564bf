# Erasing an old version withdrew the clean public story

**Found by** a reviewer (a model), who forced the other order in an existing test (R8).

**How it showed.** An admin published a clean update while the writer was offline, and the writer erased the old version. The link went dead when she returned.

**Cause.** A writer may not withdraw, so she wrote a recall, which covers all of a document's publications, heard of or not.

**Fix.** The recall that goes with an erasure of some versions names the versions that replaced them (`RecallBut`). It spares a publication of one of those, or of a successor.

The first fix recalled only the public version that she had seen. A tester (a model) showed that this leaks: an admin's crop of the erased photo stayed public. An update is safe only if it can be shown to come from the clean text.

**Tests.** `TestAnAdminsDeviceErasesWhatAWritersErasuresLeaveInThePublicScope` plays both orders. `TestAnErasureWithdrawsAnUpdateThatWasMadeFromTheErasedPhoto` has the crop.

**Cost.** One more note. An admin's device of an earlier release ignores it, and withdraws.

## When the eraser is an admin

Her device withdraws at once, and a withdrawal wins over an update that it had not seen. So her device now puts that update back.

| Option | Result |
|---|---|
| Withdraw at once, say which updates that is not meant for, and put such an update back | Chosen. It was first passed over, since an automatic step would undo a withdrawal. But this withdrawal names what it takes away, as a writer's recall does |
| Let the update win at the hosts | Not built. They cannot tell a clean update from a crop of the erased photo |
| Put off every withdrawal that is made without word from most hosts | Not built. With one host of three in reach, that host would not get it, and her laptop may be shut when the others return |
| Recall as a writer does, but only if the device is offline, another admin's device exists, and the clean text has left this one | Built, and undone the same day. It is `experiments/unfinished/put-off-withdrawal.patch` |

A tester (a model) showed two faults of the last. If she came back to one host of three and then shut her laptop, the erasure spread and the erased text stayed public, just as under the second. And if she published the clean text while still offline, the late withdrawal came after that publication and cancelled it. A story that is down by mistake can be published again, and a name that stayed public cannot be taken back.

**Test.** `TestAnAdminsOfflineErasureWithdrawsAtOnceAndSparesHerNextPublication` fails with the patch.

**How the update comes back** (`publishing/spared.go`). The eraser notes the later versions that she has, and withdraws. No admin's device erases an update that such a withdrawal crossed until it has that note. The withdrawal is marked by its date, since a note could come after it, and earlier releases refuse a new flag.
If the update is not of one of those, any admin's device erases it. Otherwise the eraser's device repeats it, with its links, after hearing from most hosts. It does not if the story has since been withdrawn, deleted or recalled, if the update's text has been erased, or if it has missed a cut. Only that device does so, since two would write two versions, and the link names one.

`TestAnAdminsOfflineErasureTakesDownOnlyWhatCameFromItsVersions` plays each row with the colleague online and away.

At first any successor of those versions counted too. A tester (a model) restored the erased text on top of the clean one, and the eraser's own device published it again. Ancestry does not show what a text has, and nothing is left to compare it with. A writer's recall still goes by ancestry, and by reading has that fault.

**Cost.** One note. The story is down from the withdrawal's arrival until the eraser's device has caught up, and followers fetch it again. An admin's device of an earlier release erases the update, which then stays down.

**Left.** Redact withdraws for good, since it cannot search an update that it has not seen. So does an erasure by someone who had not seen the update's text, or whose story was moved before the update.
