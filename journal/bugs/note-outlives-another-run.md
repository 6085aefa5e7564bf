# A host's note outlived a run that did not keep it

**Found by** a tester, a model, on the real programs. It came with the note itself.

**How it showed.** A host was stopped, and its disk copied. It ran under 0.6.0, or in another container, and confirmed a removal. With the disk put back, the old note fitted again, and the host served the removed reader.
A lone host that had been abandoned, and started out of its successor's reach, also counted by its note.

**Cause.** The note was taken to cover all that happened while it lay there. It covers only the processes that write it.

**Fix.** Every peer remembers the last two runs of each host that answered it, and a host keeps that in its note. A host that inherits a proof asks for them, and gives the proof up if the last is not in its own line of runs.
It counts once a majority has answered. A lone host needs an owner's device that remembers a run of that line, unless it was stopped for under 15 s.

**Tests.** `TestARunThatKeptNoNoteEndsTheInheritance`, `TestAnAbandonedLoneHostThatStartsOutOfReachServesNobody` and `TestALoneHostCountsAfterALongStopOnOneOwnersWord`.

**Cost.** A new message. A lone host that was stopped for longer, while every owner's device was off or restarted, waits as after a reboot. In the benchmark of availability, with outages of a minute, its unserved time goes back from 2.8% to 65%.

**What remains.** A lone host does not notice if the other run and the rollback both fit into 15 s while no admin is in reach. Nor do several, if the other run was proven by a lease alone and never met the hosts that are now in reach.
