# A command failed on a full disk, and took effect all the same

**Found by** a model tester.

**How it showed.** `publish` exited 1 with "the disk or the quota is full", and a stranger then read the story. So it was with `space keep`, renames, `pin`, `records import` and `space create`, which could also leave a space without a name.

**Cause.** A write is in force once it is in the store's buffer, and these commands reported the failed sync as their own failure. `publish` tried to undo itself, which needs the same disk, and only logged that it could not.
A disk that is known to be full keeps records waiting but refuses notes, so a change that needs both was left half made.

**Fix.** What waits for the disk is reported as done here, with exit code 3. Creating a space, a group or a share first checks that the disk takes writes. If it fills after that check, a space's or group's name is written once there is room (`Lifetime.Insist`).
So is the undoing of a publication that failed halfway, which is reported as in doubt.
`rm`, `erase` and a withdrawal take the public copy down first. If they are stopped after that, or after part of an erasure, they exit 3 and say that the rest was not done. The background work that withdraws recalled copies gave up on a full disk, and now tries again. Undoing an update kept its new public name (`TestUndoingAnUpdatePutsThePublicNameBack`).

**Not chosen.** Taking the write back: it may have reached a host from memory already.

**Test.** `TestOnAFullDiskAFailureChangesNothingAndAnythingElseIsCarriedOut` plays 19 requests, before and after the peer has noticed the full disk. `TestADeletionThatAFullDiskStopsSaysThatThePublicCopyComesDown` fills it between two steps.

**Cost.** One more sync in those three commands, if anything is unsynced. A step that waits for room is forgotten if the peer stops first, except a publication's undoing. Its intent is a file, which success deletes, for three more syncs (`TestAnUnansweredPublicationIsUndoneAfterARestart`). A note in the store would not do, since a full disk refuses the note that clears it.
