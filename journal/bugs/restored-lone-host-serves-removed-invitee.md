# A restored lone host served a writer's removed invitee

**Found by** a tester, a model, on the real programs.

**How it showed.** A writer removed her invitee while the owner was off. The only host was put back from a backup, the owner proved it, and it sent the invitee a new document.

**Cause.** It waited only for the admins' devices, and none had that cut.

**Fix.** A lone host that knows it had the space, and has lost or restored its store, waits for everyone who may invite others.

**Test.** `TestARestoredOnlyHostWaitsForAWriterWhoMayHaveRemovedHerInvitee`.

**Cost.** Such a space stays paused until each of their devices has been online, or someone releases the host.

**A member's retirement of her own device** could still be forgotten, if she may not invite. Waiting for every member after a restore would stop a large space for good. So the wait is on the other side: with one host, such a retirement is pending until an admin's device has voted that it has it. The host obeys it at once, and the two devices need not be online together.
That costs each admin's device one vote for each retirement, in a space with one host. The test is `TestARestoredOnlyHostForgetsNoConfirmedRetirementOfAMembersDevice`.

**What remains.** After a snapshot, which leaves no trace, or a backup from before it had the space, it waits only for the admins.
