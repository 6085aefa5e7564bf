# Redact took a guest's text away

**Found by** a tester, who is a model. If a story had been edited since it was shared, Redact left its guest with no text until an admin shared it again.

**Cause.** A version that follows an erased one counted as an earlier draft, unless the erased one was the very version that had been shared.

**Fix.** It is no earlier draft either if all its parents are versions that an admin's device has noted as passed on to that guest.

**Test.** `TestAGuestGetsTheCleanTextOfAStoryThatWasEditedSinceTheShare`. It also shows that a restored draft stays held back after Redact.

**Cost.** One lookup of a note. Only the latest version is noted, so the clean text is still held back if the guest had yet to get the text that it replaces.
