# Stopping the peer could end a drag that was waiting

**Found by** a model, which put random pauses into the folder's loop. `TestASaveThatLacksAColleaguesWordsStaysHeldInAnotherFolder` then failed in 5 runs of 29.

**How it showed.** A held save had been dragged to another folder, where it was held too. After a restart its document had a file in the first folder again, and the next save of the dragged file was sent unasked.

**Cause.** `Manager.Close` emptied the list of folders and then stopped them. A folder that was in the middle of a pass saw no neighbours, so no file could be on its way to one. A waiting drag makes a pass every quarter of a second.

**Fix.** Folders stay listed until all have stopped. So does one that is being removed.

**Test.** `TestStoppingThePeerEndsNoDrag`. Its case of a held save fails without the fix. Its other case passed before too.

**Cost.** None.
