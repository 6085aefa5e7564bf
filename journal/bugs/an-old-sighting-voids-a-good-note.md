# An old sighting voids a good note

**Found by** a model tester, who was trying the fix for [a note that outlives another run](note-outlives-another-run.md).

**How it showed.** Three of five hosts were up, one of them just restarted, and nothing was delivered until `host release`.

**Cause.** A host that had been cut off had last met a process from before the restarted host's last reboot. The note does not list that process, so it is taken for one that ran elsewhere, and the note is dropped.

**Not fixed.** The fix stays, since the leak that it closes is worse, and 0.6.0 waits here too.

**Test.** `e2e/known/stale_sighting_voids_note.py`, which is expected to fail.
