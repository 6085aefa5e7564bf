# F25: a file that was dragged between two folders was deleted before its copy was saved

**Found by** a model tester, after the fix of D5.

**How it showed.** A large file was moved to another synced folder over a slow line, and the laptop was lost. The document was listed in neither place.

**Cause.** The first folder deleted it after a second, and the small deletion overtook the copy.

**Fix.** Before it deletes, a folder looks for the file in this device's other folders: in their indexes, and on their disks for what they have not sent yet. If it is there and not saved, the document stays, and the folder lists it (`folder/leaving.go`).
Nothing is stored, so a restart changes nothing. A colleague's edit from that time follows the move. Handing the move to the service behind `mv` was the other option, but that starts from a copy, and here the other folder may not have read the file yet.

**Test.** `TestADraggedFileKeepsItsDocumentUntilItIsSavedInTheOtherFolder`, `TestAnEditThatIsMadeWhileADraggedFileWaitsFollowsIt`, `TestAnErasureWhileADraggedFileWaitsStopsNoFolder`.

**Cost.** On a device with several folders, each batch of deletions lists the others. A file that is dragged into a folder which cannot send it keeps its document until it is taken out of there.

**What is left.** If another file takes the name within a second, the first one's document is edited or deleted as before. If the dragged version is erased meanwhile, the story stays in both places.
