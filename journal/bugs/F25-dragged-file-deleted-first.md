# F25: a file that was dragged between two folders was deleted before its copy was saved

This is open.

**Found by** a model tester, after the fix of D5.

**How it showed.** A large file was moved to another synced folder over a slow line, and the laptop was lost. The document was listed in neither place.

**Cause.** The first folder deleted it after a second, and the small deletion overtook the copy.

**A fix that was undone.** Before it deleted, a folder looked for the file in the device's other folders, and kept the document while the copy was not saved. Nothing was stored, and the old record stayed tracked.
Its own tester, a model, showed three worse bugs. A new file under the old name became a version of the old document, and reached its guest. Erasing the dragged story left its text at the old place. And after a restart its public copy was withdrawn.
The old bug loses nothing that `restore` cannot bring back. A right fix has to store the drag as an open move, as `mv` does.
