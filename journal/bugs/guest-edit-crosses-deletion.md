# A guest's edit that crossed a deletion was shown to nobody

- **Found by** a model tester.
- **How it showed.** The edit was in no list of the team's. The copy that held it stayed live, so an admin who came later read the deleted story.
- **Cause.** Nothing was taken into a deleted document.
- **Fix.** It is taken in, and wins over the deletion as a colleague's edit does. The share stays ended.
- **The same kind.** An edit that won over a deletion dropped the edits that had come just before the deletion, so a name that was cut came back. The changes before the deletion are now merged in.
- **What the fix broke.** Its tester, a model, showed a newcomer reading a name that had been added just before the deletion. So if a reader has come since, the deleted text is merged only if it adds no words. [A later fix](name-returns-after-deletion.md) deals with what it took out.
- **Tests.** `TestAnEditThatWinsOverADeletionShowsANewcomerNothingThatWasAddedBeforeIt`, `TestAGuestsEditWinsOverADeletionAndKeepsTheCutBeforeIt`.
- **Cost.** If an earlier release left such an edit, its document comes back after the upgrade.
- **Replaced.** The edit now waits for review, and the document stays deleted: see [removed words](../removed-words.md).
