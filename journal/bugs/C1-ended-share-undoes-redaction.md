# C1: a guest's old copy was written over the team's text

- **Found by** a model tester, in the web app.
- **How it showed.** An admin shared a story, ended the share and cut a name. When that admin was removed or lowered, the name came back.
- **Cause.** A version of a guest's copy counted as "from the team" only while its author was an admin. Afterwards it looked like a guest's edit, and was taken in. The notes of what had been taken in lapsed the same way.
- **Fix.** `Graph.HadLevel` judges an item by its author's rights at the item's own heads. A guest's edit that only a removed admin took in, too late, is taken in again.
- **Test.** `TestAGuestsOldCopyStaysOutOfTheStoryOnceItsSharerHasLeft`.
- **Cost.** A round reads one more item. A text that the bug has already overwritten stays so: the right one is in the history.
