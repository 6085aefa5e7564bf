# An erasure over a link that had just died missed a move

- **Found by** a model, reading the code beside another fix.
- **How it showed.** An admin erased a story just after her link had stalled, while a colleague moved it. The copy stayed, and nobody was told.
- **Cause.** The erasure destroys the end of the move too, so the mover learns of the crossing from the eraser's note. A device wrote that only if it knew itself to be out of touch.
- **Fix.** Every such erasure is noted. Finding the copy takes a search of all scopes, so a device makes it only if it has moved something out of that scope, and once for each erased document after a start.
- **Test.** `TestAnErasureOverALinkThatHasJustDiedReachesAMove`.
