# A declined version counted

- **Found by** a model tester. The erased decline was found by reading.
- **How it showed.** Declining a removed guest's late edit made it the team's text. Declining a late deletion ended the document's shares. A decline let an offline `rm` and `put` undo a deletion. Erasing or thinning a decline made the declined version count again.
- **Cause.** A decline has the declined version as a parent, which gives it support, and each caller took support to mean that a version counts.
- **Fix.** `Vault.Standings` gives each version one standing, and the linter keeps other code from the raw support. An eraser repeats a decline before it erases it, and a decline expires only with what it declined. A concurrent version that the edit was made from is merged first, so that it is not declined too.
- **Test.** `TestAGuestsLateEditReachesTheTeamOnlyIfAccepted`, `TestDecliningALateDeletionEndsNoShare`, `TestADeclineLetsNoReplacementUndoADeletion`, `TestDecliningAnEditSparesTheVersionThatItWasMadeFrom`, `TestErasingADeclineLeavesTheEditDeclined` and `TestLateWorkExpiresWithItsDecline`.
- **A decline that is the latest version** was not repeated, so erasing it let an edit that had been in time be merged in. Repeating it would copy the very text that the user may be erasing, and erasing that copy would make another. The erasure is refused instead, until a later version has been saved. A late edit needs no such care, since it is set aside again. `TestErasingTheDeclineOfAnEditThatCountsDoesNotBringItIn` has the case.
