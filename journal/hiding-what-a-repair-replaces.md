# Hiding the versions that a repair replaces

**The problem.** When an offline redaction reaches a copy or a move with new readers, the repair adds a clean version. The one before it stayed in the history, where every reader of the new place could open it (R15). The table test of late redactions showed it for every kind of file.

**Options.**

| Option | Why not, or why |
|---|---|
| Erase the replaced versions | What counts as a redaction is guessed from a diff, and an erasure cannot be undone. Most writers may not erase either |
| A signed order that the gate and the inventories enforce | The whole answer, since later members would get no key. It needs a new kind of item, which older peers must not pass over. Not built |
| A note that the reader's own device obeys, hiding the versions from all but admins | Writers need the held text to review it, and their saved edits would seem lost. Not tried |
| The same, from all who may not write | Chosen for readers. A guest's earlier texts are kept from them in just this way, so one function decides for both |
| The same, from writers who cannot read the original | Not built. The note would have to name the original's scope, which may be a source's |
| Writers keep every version, and read it with the repair's blanks | Chosen for writers: see the end |
| The same, from all but the admins and those who made the copy or the repair. A writer keeps her own versions, and any that waits for review | Built, and undone the same day: see the end |

**How it works.** Before the repair, the writer's device notes the version that it replaces. `Catalog.ShownVersions` then leaves out that version, those before it, and whatever builds only on those without a repair or a review. The current version is always shown. The log, `get --version`, the editor and a comment's quotation all ask it.

**What it does not do.** The keys stay, so a changed program or an earlier release can still open those versions. [An edit that crossed a move](bugs/crossed-edit-stayed-in-old-history.md) is hidden by the same function.

**Test.** `TestALateRedactionReachesEachTextThatWasMadeMeanwhile` searches the history that the outside reader gets. `TestAWriterAtTheNewPlaceKeepsTheHistoryAfterALateEdit` shows that a writer loses nothing.

**Cost.** One note for each repair. A log, a read of a named version or an editor's poll looks up one note, unless it is a writer's. In a repaired document it also walks the history.

**Why writers are shown them again.** A tester (a model) changed "Monday" to "Tuesday" offline, and a writer at the new place was then shown one version of four. No diff can tell that from a name that was replaced, so hiding from writers was undone.

**Blanks in place of hiding.** The choice between a history and a name was a false one. A writer's device now compares the repair with the version before it, and blanks those words in each replaced version as it is read (`catalog/blanked.go`). The log is whole, and `get`, an export and `restore` give the blanked text. Every other route treats such a version as hidden, so a new route leaks nothing by default. Words that the current text has again are not blanked.
Nothing is blanked unless one of the words may be a name or is a long number, so "Monday" and "spring" change nothing. That leaves a description in small letters to the writers. A file that cannot be blanked has no repair to compare with.

`TestAWriterAtTheNewPlaceReadsTheHistoryWithoutALateRedactionsName` has both kinds of edit, for a copy and a move. A writer's log, read of a named version or editor's poll now looks up the note too. The log gives a blanked version's stored size.

A tester (a model) erased the very version that a repair had replaced, and the earlier ones lost their blanks, since the note named nothing any more. Its nearest ancestor now stands for it, for readers too.
