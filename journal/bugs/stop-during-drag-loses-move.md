# A test of a drag failed by chance

**Found by** a whole run of CI (C2), in `TestADragThatCrossedAMoveAndARedactionIsCalledOff`. Its log was not kept, so this cause is the likely one.

**Cause.** The test stops the peer as soon as the drag is a move in memory. The stop cancelled the storing of that move. At the next start a colleague's move had ended the document, so the folder began no move again, and the story stayed in both places.

**Fix.** It was already in 0.8.0: the move is stored even while the peer stops, and a drag that has crossed another's move is begun again.

**How it was shown.** With both undone and 200 ms before the storing, the test failed three times in three. With the same delay and the fixes it passed three times in three. Without the delay it passed 180 runs on a busy machine, half of them paused at random, and also 84 with the fixes undone.
