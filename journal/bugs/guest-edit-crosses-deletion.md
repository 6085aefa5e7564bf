# A guest's edit that crossed a deletion was shown to nobody

- **Found by** a model tester.
- **How it showed.** The edit was in no list of the team's. The copy that held it stayed live, so an admin who came later read the deleted story.
- **Cause.** Nothing was taken into a deleted document.
- **Fix.** It is taken in, and wins over the deletion as a colleague's edit does. The share stays ended.
- **The same kind.** An edit that won over a deletion dropped the edits that had come just before the deletion, so a name that was cut came back. The changes before the deletion are now merged in.
- **What the fix broke.** Its tester, a model, showed a newcomer reading a name that had been added just before the deletion. So the deleted text never wins or becomes a copy, and if a reader has come since, it counts only if it adds no words. Taking out just the words that it had replaced would leave sentences that nobody wrote.
- **Still so.** With such a newcomer, a name that was replaced by other words before the deletion comes back with the edit (`e2e/known/replaced_name_returns_after_deletion.py`). So does a name that was cut, if no device joins the two (`e2e/known/cut_name_returns_after_deletion.py`).
- **Tests.** `TestAnEditThatWinsOverADeletionShowsANewcomerNothingThatWasAddedBeforeIt`, `TestAGuestsEditWinsOverADeletionAndKeepsTheCutBeforeIt`.
- **Cost.** If an earlier release left such an edit, its document comes back after the upgrade.
