# Renaming a held file deleted its story

**Found by** a model tester (F1), with random steps in two synced folders.

**How it showed.** An editor saved a stale text through a temporary file, and the folder held it. Renaming the held file deleted the story for everyone, and withdrew its public copy. A held file that was edited or renamed, and then dragged back to its first folder, deleted its story and began a new one.

**Cause.** A hold was tied to its document only by the file's name. The document's record still described the file that the editor had replaced, so the rename was not followed, and the hold had left the name by the time the deletion looked for it. A file that came back was known only by the same name and bytes.

**Fix.** The document's record says that its file is held, and which file that is (`foldersync/heldfile.go`). Such a record follows the file, and its absence deletes nothing. Holds are found across folders, by the file's ID, its bytes or, just after it has left, its words. A file that comes back gets its leaving record back before it is judged.
Random steps then showed that a save of an erased version lost its hold when it was dragged or renamed: the document got its name back at once, which dropped the hold before the file was read again. The name now stays free for the grace, and the file's ID is remembered. They also showed that a save which lacked a colleague's words was sent from another folder. There it now stays held while it lacks any word of its document (`TestASaveThatLacksAColleaguesWordsStaysHeldInAnotherFolder`).

**Tests.** `TestAHeldSaveChangesNothingWhereverItGoes`, `TestAHeldSaveThatIsCorrectedAfterARenameOrADragIsItsDocuments` and `TestAHeldFileThatIsDraggedBackIsItsDocumentsAgain`, and `TestASaveOfAnErasedVersionStaysHeldWhereverItGoes`.

**Cost.** One more field in the index, only for held files. A batch with a new file looks at the other folders' holds. To delete the story of a held save, delete the file once more after it has come back. Deleting a held file that was dragged from another folder still deletes its document there.
