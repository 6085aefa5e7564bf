# Hiding the versions that a repair replaces

**The problem.** When an offline redaction reaches a copy or a move with new readers, the repair adds a clean version. The one before it stayed in the history, where every reader of the new place could open it (R15). The table test of late redactions showed it for every kind of file.

**Options.**

| Option | Why not, or why |
|---|---|
| Erase the replaced versions | What counts as a redaction is guessed from a diff, and an erasure cannot be undone. Most writers may not erase either |
| A signed order that the gate and the inventories enforce | The whole answer, since later members would get no key. It needs a new kind of item, which older peers must not pass over. Not built |
| A note that the reader's own device obeys, hiding the versions from all but admins | Writers need the held text to review it, and their saved edits would seem lost. Not tried |
| The same, from all who may not write | Chosen. A guest's earlier texts are kept from them in just this way, so one function decides for both |

**How it works.** Before the repair, the writer's device notes the version that it replaces. `Catalog.ShownVersions` then leaves out that version, those before it, and whatever builds only on those without a repair or a review. The current version is always shown. The log, `get --version`, the editor and a comment's quotation all ask it.

**What it does not do.** The keys stay, so a changed program or an earlier release can still open those versions. Writers at the new place see them. An edit that crossed a move stays readable at the old place (R12).

**Test.** `TestALateRedactionReachesEachTextThatWasMadeMeanwhile` searches the history that the outside reader gets.

**Cost.** One note for each repair. A reader's log, or read of a named version, looks up one note.
