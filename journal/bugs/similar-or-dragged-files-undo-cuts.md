# Files that were saved anew undid cuts, if they were alike or were dragged

- **Found by** a model tester.
- **How it showed.** With his peer stopped, someone edited and renamed three notes that follow one form. Names that a colleague had cut from them were listed again. So it was after a drag to another folder, or with over 64 files.
- **Cause.** A new file was tied to one gone file of its own folder, the first that it was like.
- **Fix.** A new file may come from any file that has just left any folder. It is compared with all of those that have changed. The index notes which had gone, and when a deletion turns out to have crossed a removal, each new document that undoes it waits for review. One is spared only if another gone file has all that it shares with this one, and this one has a closer successor.
- **Tests.** `TestARemovalReachesTheOneOfSimilarFilesThatWasSavedAnew`, `TestAnErasureReachesAFileThatWasSavedAnewAndDragged`, `TestAFileThatWasSavedAnewAndDraggedToMoreReadersIsHeld`.
- **Cost.** The index has two new kinds of record, kept for 90 days. With several folders, a new file waits for one look of the others. If a gone file's version was erased before its outline could be taken, every file that is new in that minute is asked about.
- **What remains.** A file whose words cannot be read is like no other. Only the saver's device acts on the index. A drag between two identities is asked about, and not noted.
