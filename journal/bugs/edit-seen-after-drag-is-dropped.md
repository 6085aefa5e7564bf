# An edit that a folder first saw after a drag was dropped if the drag crossed a removal

**Found by** a model, which played a tester's lead about much edited files through a table of crossings.

**How it showed.** With the peer stopped, a story was edited and dragged to another synced folder. Meanwhile a colleague deleted, erased, redacted or moved it. The file left the disk, and the edit was neither listed nor offered for review. If the folder had seen the drag first and the edit later, the edit was kept.

**Cause.** All that settles a move takes its copy's first version for the text that was moved, and only later versions for edits. This copy's first version had the edit in it.

**Fix.** The folder repeats such a first version as a save, which sends no content again. The move begins only after that. A copy that began so, and loses to a rival move, waits for review, since no difference between its versions shows the edit.

**Not chosen.** Beginning the copy with the text before the edit would need no rule for rivals. But the edit may have taken a name out, which would then be in the history at the new place. Saving the edit at the old place would give it to readers whom the drag left behind.

**Test.** `TestAnEditThatIsFirstSeenAfterADragOutlastsWhatTheDragCrosses` fails without the fix in all three cases. `TestADragThatCrossesNothingAsksNothing` is the ordinary work.

**Cost.** One more version for a file that was edited on its way.

**What is left.** A crash between the two versions leaves only the first, as before.
