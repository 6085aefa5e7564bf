# A dragged file's document was deleted if the other folder already had a file with its bytes

**Found by** CI. `TestEditsThatAreMadeWhileDraggedFilesWaitFollowEachItsOwn` failed by chance, and a model traced it.

**How it showed.** Three files with one text were dragged to another synced folder while offline. Two of their documents were deleted at once, though their copies were not saved, and a colleague's edit of those would not have followed them.

**Cause.** A new file with the bytes of a file in its own folder was always taken for a copy of that one, even when it was the very file that another folder had lost. So no arrival was stored, and the first folder saw a plain deletion.
The test's three files usually go in one batch. When their pauses ended microseconds apart, one went first and became the twin of the others. Dragging them one at a time showed it every time.

**Fix.** The folder's own files compete with the other folders' by the same measure: the same file, a file that has not long gone, and the same name. An own file wins a tie (`noteTwin` in `foldersync/handover.go`).

**Test.** `TestADraggedFileKeepsItsDocumentThoughTheOtherFolderHasItsBytesAlready` fails without the fix in all three of its cases. `TestACopyWithinAFolderIsNoDragOfAnotherFoldersFileWithItsBytes` shows that a plain copy stays one.

**Cost.** Such a file is asked about like any other dragged file, if a colleague has since taken words out of its original.

**What is left.** A twin that is copied from another drive under a new name, and then deleted there, still counts as a copy and a deletion.
