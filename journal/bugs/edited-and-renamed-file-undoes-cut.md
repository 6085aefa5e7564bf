# A file that was saved anew and renamed undid a cut or a deletion

- **Found by** a model tester of the record of requests.
- **How it showed.** With his peer stopped, someone saved a synced file and renamed it. It went out as an unrelated document, with a name that a colleague had cut meanwhile.
- **Cause.** A folder knew a renamed file only by its number or its exact bytes.
- **Fix.** A new file that has most of one which has just gone begins a replacement of that document, as `rm` and `put` do. A removal that arrives later reaches it, and one that has arrived holds it.
- **Rejected.** Taking it for a rename. A second letter from the same template would then go to the first one's guests.
- **What remains.** See [similar files and drags](similar-or-dragged-files-undo-cuts.md).
- **Tests.** `TestAFileThatWasEditedAndRenamedOfflineUndoesNoRemoval`, `TestAFileThatWasEditedAndRenamedIsHeldIfTheCutComesFirst`.
