# An edit that crossed a move stayed readable at the old place (R12)

**Found by** testers, who are models. A writer who had not heard of a move into a closed group added a name. Every reader of the old place could open that version for good, and so with a comment.

**Cause.** What is sent before the move is heard of is stored at the old place, and nothing told it from the history that the move leaves there on purpose.

**Fix.** `Catalog.ShownVersions` hides the versions that the move's end does not build on, from those who cannot read the new place. Their author still sees them, and so do the admins while one waits for review. `ShownComments` does the same for comments that are dated after the move.

A note from whoever carries the edit was the first design. The history already says all that it would, and needs no such device to be online.

**Tests.** `TestAnEditThatCrossedAMoveIsShownOnlyToTheNewPlacesReaders`, `TestACommentThatCrossedAMoveIsShownOnlyToTheNewPlacesReaders` and `TestAnEditThatCannotFollowAMoveIsShownToTheAdminsWhileItWaits`.

**Cost.** A log, a read of a named version or an editor's poll also looks at the current version. Nothing is destroyed and no key is withdrawn, so a changed program can still open these. Comments go by two clocks: a slow one lets a comment through, and a fast one hides one from just before the move.
