# A newcomer took a thief's host for a real one

**Found by** the simulation, in seed 266 of `TestFaultSchedules` with a removed signer.

**How it showed.** A newcomer called its records current without a retirement that had been confirmed 13 s before.

**Cause.** Its first copy came from an honest host that was cut off with the thief, and had her change of hosts, still unconfirmed. A newcomer trusted every appointment in its first copy.
So it believed the thief's host that the real ones were dismissed, and stopped calling them.

**Fix.** It trusts the hosts that its link named, and the appointments before theirs. It doubts any later one, as a member who was away does, until a named host or the votes confirm it. A mark in the store keeps that through a restart.

Its own grant would not do as the starting point: a new device of an old member would need votes on years of changes, and early releases cast none.

**Test.** `TestANewcomerDoubtsAHostThatItsLinkDidNotName`.

**Cost.** A newcomer whose link is older than all the present hosts needs their predecessors' votes, or a new link. A link that the thief made still leads to her host.

**What that missed.** An honest colleague who was cut off with the thief made links that named her host too. The simulation had hidden that, by keeping newcomers away from the thief's peers. Without that excuse, seed 130 of the first 1,500 showed it.
While a peer doubts a change of hosts, its links now name those from before it (`TestAColleagueWhoIsCutOffWithAThiefLeadsNoNewcomerToTheThiefsHost`).

**Since [rosters](../rosters.md),** an appointment seats nobody, so the doubt and its mark are gone. The thief has to forge a first roster. The test checks that the first copy has it, and that the newcomer does not go by it.
