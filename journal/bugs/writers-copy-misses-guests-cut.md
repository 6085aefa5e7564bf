# A writer's copy missed a guest's cut

**Found by** a tester, a model. A guest cut his name while no admin was online. A writer then copied the story to more readers. He got a warning, and a yes sent the name.

**Cause.** Only admins read a guest's copy, so a writer's device that is in sync can still lack its edits.

**Fix.** The writer's device asks in a note. An admin's device hears from the hosts, takes the edits in, and answers with the document's heads. Without that answer the request is refused. Once a share has ended, one answer does for good.

**What was not built.** Letting writers read the copy would show them the guest's comments, and versions from before they came.

**Cost.** While a guest may write, a copy or move to more readers by someone who is no admin needs an admin's device online.

**Tests.** `TestAWritersCopyWaitsForAnAdminToTakeInAGuestsCut`, `TestAShareThatHasEndedHoldsUpNoCopy`.
