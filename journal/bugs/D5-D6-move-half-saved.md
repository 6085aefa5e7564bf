# A move ended the original before the copy was saved

**Found by** the model testers "history", "clients" and "saved".

**How it showed.** With the mover's laptop lost, a saved document was listed nowhere. With the old space's host down, `mv` said "replicated" though the original had ended on one laptop only.

**Cause.** The copy and the end were written at once, and the small end overtook the copy. Only the copy was waited for.

**Fix.** The end is written once the copy is saved, or at once where no other peer may hold the copy. Open moves are kept in the home's `moves.json`, so a restart finishes them. The state is the weaker step's. Holding the end back inside the protocol was the other option: it would have needed items that are held and not offered.

**Test.** `TestAMoveEndsTheOriginalOnlyOnceTheCopyIsSaved`, `TestAMoveIsOnlyAsSafeAsTheEndOfItsOriginal`.

**Cost.** A move takes one more round trip. Offline, the document is listed in both places until the copy is saved. A move to or from a source's space keeps no record, so if its wait runs out the original stays, and the user is told.

**After the upgrade.** A home that 0.4.0 left so does not mend by itself, as a run with both programs showed. To any one device, a copy that was lost looks like one in a group that it cannot read, and bringing that back would show it to people who came since. So a person decides: `restore` names everyone who would read it, and once that is confirmed begins a new document with the text. The old history stays closed (`TestATextThatMovedOutOfSightIsRestoredAsANewDocumentOnceThatIsConfirmed`).
