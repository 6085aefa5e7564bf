# A file name went out after it had been changed

**Found by** a tester, a model. A guest kept the title from before a rename and an erasure. `publish --version` used that version's name, and publishing after a withdrawal used the withdrawn copy's.

**Cause.** A copy got its name once, when it was made.

**Fix.** A guest's copy takes the original's name in every round, which also undoes a guest's own rename. After an erasure, its versions under a name that the original's history lacks are erased. A publication takes the story's current name, and a withdrawn copy's only if that was never the story's.

**Tests.** `TestAGuestsCopyLosesTheTitleThatItsOriginalHasLost`, `TestAPublicationGoesOutUnderNoNameThatItsStoryHasLost`.
