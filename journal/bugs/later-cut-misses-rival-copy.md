# A cut missed the other copy of a story that two people had moved

- **Found by** a model that reviewed the fix for rival moves.
- **How it showed.** Two people who were apart moved a story to different groups. A name that was cut from one copy stayed in the other, if the cut came after the moves had met or neither mover wrote in both.
- **Cause.** The copies were joined once, and only by a mover.
- **Fix.** Every device watches the copies of a document with several ends. One that reads one copy and writes the other blanks there what the first has lost of the text that both began with. This keeps no state, so a restart changes nothing.
- **Cost.** A rewording in one copy shows as `[...]` in the other, until someone deletes one of them. That goes for copies that release 0.6.0 made too.
- **What remains.** If no device has both copies, nothing can carry a cut.
- **Tests.** `TestACutReachesARivalCopyAfterTheMovesHaveMet`, `TestACutReachesARivalCopyThoughNeitherMoverReachesBoth`.
- **Since then** this fix and its tests have been replaced: [of two moves, one stands](../one-move-stands.md).
