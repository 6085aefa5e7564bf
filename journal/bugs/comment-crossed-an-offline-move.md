# A comment that crossed an offline move was shown to the old readers

**Found by** a tester, who is a model. The fixer of [crossed edits](crossed-edit-stayed-in-old-history.md) also saw that Redact's preview could quote a hidden comment.

**Cause.** Comments were compared with the time at which the move's end was written. An offline move ends only when its device returns. Redact searched the comments without asking which are shown.

**Fix.** The end of a move has the time of its copy as its date, and comments are compared with that. Redact counts a hidden comment among those that it cannot read, whatever its words.

**Test.** `TestACommentThatCrossedAnOfflineMoveIsKeptFromTheOldPlacesReaders`. A comment from before the move stays, and is found.

**Cost.** One more read for each move. A move that an earlier release made, or whose copy was erased before it ended, is still dated by its end.
