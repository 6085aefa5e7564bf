# A restored lone host served a writer's removed invitee

**Found by** a tester, a model, on the real programs.

**How it showed.** A writer removed her invitee while the owner was off. The only host was put back from a backup, the owner proved it, and it sent the invitee a new document.

**Cause.** It waited only for the admins' devices, and none had that cut.

**Fix.** A lone host that knows it had the space, and has lost or restored its store, waits for everyone who may invite others.

**Test.** `TestARestoredOnlyHostWaitsForAWriterWhoMayHaveRemovedHerInvitee`.

**Cost.** Such a space stays paused until each of their devices has been online, or someone releases the host.

**What remains.** After a snapshot, which leaves no trace, or a backup from before it had the space, it waits only for the admins. And a member's retirement of her own device can still be forgotten, if she may not invite.
