# A drag just before reconnecting undid a deletion

**Found by** a model tester (F6).

**How it showed.** Offline, a file was dragged to another synced folder. If a colleague's deletion or erasure of it arrived within a second, the story stayed listed in the new place.

**Cause.** The second folder sends the file at once, and the first waits a second before it calls the file gone. A document that had ended by then got no move, so nothing tied the copy to the deletion.

**Fix.** The drag becomes a move even if another device has ended the document, and then fares like any move that crossed that. A file that the user allowed despite the deletion stays.

**Test.** `TestADragJustBeforeTheNewsOfARemovalUndoesNothing`.

**Cost.** None measured.
