# Small things that the app left unsaid, or did wrongly

**Found by** testers, all models. Bold and Heading made broken Markdown. Pages were blank while they waited for a host. Moves and deletions did not say what they would end. The owners' dialogs offered removed people, and chose one. Spaces passed as a passphrase. Dialogs kept an erased file's name. Errors showed a document's ID. A source's message raised no badge. A bad query left "Searching…". A phone counted each save as a change, and called itself unnamed.

**Cause.** Each page had its own.

**Fix.** Each is mended where it showed. Every dialog of a document's page that has its name now closes with an erasure. Unsaved work is counted by document. A linked phone cannot read its devices' names, so it no longer offers to change them.

**Tests.** `TestFormattingMakesSoundMarkdown`, `TestAMoveOrADeletionSaysWhatItEnds`, `TestNoDialogKeepsAnErasedName`, `TestOwnersAreChosenFromThoseWhoAreStillThere`, `TestASourcesMessageRaisesTheBadge`, `TestPagesSayWhatTheyWaitForAndRefuse`.
