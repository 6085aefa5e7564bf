# A writer's copy had a name that a guest had cut

**Found by** a tester, a model. No admin was online to take the cut in, and a writer copied the story to a wider space.

**Cause.** Only admins can read a guest's copy, and the door took no copy for no edit.

**Fix.** On any other device, a guest who may write is a doubt that the person is asked about. A yes still sends the name, since that device cannot tell whether there is a cut.

**Tests.** `TestAWriterIsWarnedThatAGuestMayHaveCutWhatHeCopies`.
