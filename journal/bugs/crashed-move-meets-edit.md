# A move that a crash cut short stayed in both places after a colleague's edit

- **Found by** a model tester.
- **How it showed.** A peer was killed while it moved a folder. The documents that a colleague edited before its next start stayed listed in both places.
- **Cause.** A planned move was taken up only if its copy had the original's current bytes.
- **Fix.** The copy's first version is looked for in the original's history. Later edits follow the move, as any that crossed it do.
- **Test.** `TestAMoveThatACrashCutShortIsFinishedThoughAColleagueHasEdited`.
  The copy must name the original as its origin, or else both must be unchanged. Time and bytes alone let `mv` mix two documents that began as one form, as a model tester found (`TestAMoveOntoADocumentThatBeganAlikeIsRefused`).
- **Left.** A copy that the guard cleaned, or that someone has renamed since, is not recognised, and both documents stay listed.
- **Shown.** A model killed a peer in a move of 1,500 documents, and had a colleague rename the copies. In four runs of six, 3 to 13 documents stayed in both places. That is too unsteady for CI.
