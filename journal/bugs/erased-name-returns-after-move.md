# A stale save brought back an erased name after a move

**Found by** a model tester (F4).

**How it showed.** A name was taken out and its version erased. The story then moved to another synced folder, where an old editor's save was sent with no question.

**Cause.** The two checks that stand in for an erased version, the lengths of the cut sentences and the count of erasures, looked only at the new document.

**Fix.** Both are also put to each place that the document has moved from, where this device had its file (`foldersync/aftermove.go`). A drag carries the count along, since it is no save.
Random steps then showed that the former place was known only by the end of a move. An offline drag has no end yet, and one to more readers never gets one. So a dragged file's record names the documents that it has been.
A paused run of the test also found a needless hold: if the second folder read a dragged file late, its current text was taken for an erased one of that length.

**Tests.** `TestAStaleSaveBringsBackNothingThatWasErasedBeforeAMove` and `TestAStaleSaveUndoesNoCutFromBeforeADragThatHasNoEnd`.

**Cost.** Two more fields in the index. After a colleague moves a story that has had an erasure, the first save that adds words is asked about, even if the user had answered for that erasure before.
