# A colleague's cut was undone when the late edit under it was set aside

- **Found by** a model tester, in the fix for [late edits under a colleague's](late-edit-counts-under-a-colleagues.md). No release had it.
- **How it showed.** In a file that does not merge, or a document with an erased version, the name was current again, and `publish` put it up unasked. So it was if the story had been moved meanwhile.
- **Cause.** The colleague's version was set aside and could not be made again, and the document went back to the text before both.
- **Fix.** Such a document has no text until a writer who knows of the removal has gone on with it. A device that cannot make the change again disputes the late edit, so a person chooses. After a move, the change is made again at the old place and follows. If it cannot be, it follows with the late work in it, since no dispute reaches the new place.
- **Test.** `TestAColleaguesChangeThatCannotBeKeptLeavesTheDocumentWithoutAText`, `TestAColleaguesChangeOnALateEditFollowsAMove` and `TestBuildingOnALateEditUnawaresDoesNotApproveIt`.
- **What is left.** If another writer has edited the earlier text since the removal, that is current for the seconds until a writer's device has made the change again. Its present readers had that text already. It is kept from new ones meanwhile, as `TestANewcomerGetsNoNameWhoseRedactionIsYetToBeMadeAgain` shows.
