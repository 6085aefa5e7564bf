# F25: a file that was dragged between two folders was deleted before its copy was saved

**Found by** a model tester, after the fix of D5.

**How it showed.** A large file was moved to another synced folder over a slow line, and the laptop was lost. The document was listed in neither place.

**Cause.** The first folder deleted it after a second, and the small deletion overtook the copy. The two folders told each other of a move only in memory.

**Fix.** On a device with several folders, a missing file's record is stored as `leaving`, which ties no name to its document (`folder/leaving.go`). The second folder stores what it makes of another's file before it sends that (`folder/handover.go`).
A drag to fewer readers then becomes an open move, as after `mv`. Any other is a deletion that waits until the copy is saved.

**A fix that was undone.** It searched the other folders' disks, stored nothing, and left the old record tracked.
Its own tester, a model, showed three worse bugs. A new file under the old name became a version of the old document, and reached its guest. Erasing the dragged story left its text at the old place. And after a restart its public copy was withdrawn.

**Test.** `TestADraggedFileKeepsItsDocumentUntilItIsSavedInTheOtherFolder`, `TestADraggedFileKeepsItsDocumentWhileTheOtherFolderHasYetToSendIt`, `TestANewFileUnderADraggedFilesNameIsANewDocument`, `TestEditsThatAreMadeWhileDraggedFilesWaitFollowEachItsOwn`.

**Cost.** Two new kinds of record in a folder's index. With several folders, a deletion takes a quarter of a second longer, and waits for a folder whose drive hangs. Until the old document has ended or its move is open, a new file with its name is not sent.

**What is left.** A file that takes the old name before its folder has missed the first, as while the peer is stopped, is an edit of the old document.

**Later.** A file that the second folder held, or failed to read, was still deleted in the first at once. Its document now stays until the user has answered (`TestADraggedFileThatIsHeldKeepsItsDocument`).
