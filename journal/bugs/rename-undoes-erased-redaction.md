# A colleague's offline rename made an erased text current again

- **Found by** a model tester of the clients.
- **How it showed.** One writer renamed a story offline. Its author cut a name, and erased the version that had it. In half of the stories the rename, with the name, was then current for everyone.
- **Cause.** Plain versions that cross are joined unasked only if they merge, and with their base erased they never do. So the tie between heads decided. An offline edit could win in the same way.
- **Fix.** Heads whose base is gone are always joined, so the eraser's side keeps the name. A rename now says that it is one, so it can stand in for its erased parent, and gives its path with no conflict copy of the erased text.
  The fix's own tester, a model, found two more ways. The eraser need not be the redactor, so the side that the erasure had seen wins. And an unseen rename of an erased current version is the only head, so it is followed by the text from before, under the new name.
  A second tester showed that a redaction which was renamed and then erased passed for a mere rename, and was dropped. So only a rename that the eraser had not seen gives nothing but its name, and it does so whether or not the base is there (`TestARenameStandsInOnlyForTheVersionThatItWasMadeFrom`, `TestAnUnseenRenameOfAnErasedVersionGivesAMergeOnlyItsName`).
  If the erased version was a merge, its parents are joined again, so that neither drops from view (`TestBothSidesOfAnErasedMergeOutlastAnUnseenRename`).
  That test passed only if the parents were joined before the rename came, and failed 3 of 24 runs on busy cores. In a join of all three the rename came second and gave only its name, and the third side then counted as taken, being in its past. Such versions now come last.
  The parents were also looked for only if no other head was left, so an edit of one side hid the other (`TestWorkThatCrossedAnErasureHidesNoEditFromBeforeIt`).
  And they included a late edit that the erased version had declined. One that has no support of its own is now passed over (`TestAnUnseenRenameOfAnErasedDeclineLetsNoDeclinedEditIn`).
  A rename by 0.4.0 does not say that it is one, so after the upgrade its erased text stayed current, or became a conflict copy. Where its parent is erased, it is now known by having a new path and no bytes of its own (`TestARenameThatDoesNotSaySoBringsNoErasedTextBack`, and a run from that release's program).
  If the erased version was the only one, the rename kept its text on every peer and was in no list (`churn_check.py`, seed 7110). It now waits for review (`TestAnUnseenRenameOfAnOnlyVersionWaitsForReviewAndCanBeErased`).
- **Test.** `TestARedactionWhoseOldTextWasErasedOutlastsWorkDoneApart`, `TestARedactionOutlastsALaterEditThoughSomeoneElseErasedTheOldText`, `TestARenameBringsAnErasedTextBackOnlyIfTheEraserHadSeenIt`.
- **Cost.** Until the join, a few seconds after both heads have met, either can be current.
