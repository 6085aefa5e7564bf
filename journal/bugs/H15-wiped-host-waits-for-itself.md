# A wiped host waited for an answer that needed its own vote

**Found by** the simulation: seed 174 of the schedules with hosts that retire.

**How it showed.** Of two hosts, one had lost its disk. It never served again, and former hosts never let go of their copies.

**Cause.** It could not vote until it heard that an old dismissal was confirmed. The other host knew that, but a former host had asked it about the same record as a plain cut. It then gave everyone that answer, which needed the wiped host's vote.

**Fix.** A question that is only passed on for a device no longer hides what a host knows about a change of hosts (`replicate/check.go`).

**Test.** That seed, which fails without the fix. Directed schedules with three hosts did not reach the state.

**Cost.** None.
