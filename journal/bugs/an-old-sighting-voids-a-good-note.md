# An old sighting voids a good note

**Found by** a model tester, who was trying the fix for [a note that outlives another run](note-outlives-another-run.md).

**How it showed.** Three of five hosts were up, one of them just restarted, and nothing was delivered until `host release`.

**Cause.** A host that had been cut off had last met a process from before the restarted host's last reboot. The note does not list that process, so it was taken for one that ran elsewhere, and the note was dropped.

**Fix.** A peer also says how long ago it first met each process. One that was met while the inherited proof still counted is covered by that proof.
The age is read from the monotonic clock, and a fifteenth is taken off for drift, so an error can only cost the note.
A list of earlier processes on the disk would need no clock, but would miss those of a lost disk or an earlier release.

**Tests.** `TestASightingFromBeforeTheProofLeavesTheInheritance` and `TestWhichProcessesAnInheritedProofHasOutlived`.
