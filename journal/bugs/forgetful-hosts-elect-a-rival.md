# A restored host and wiped former hosts elect a rival roster

**Found by** the simulation, in seed 521485 with hosts that retire: `.ci/seeds 1 521485`.

**How it showed.** A minute after the heal, a host had other void records than the owner. Two simulated hours later it still had.
They held the same records and the same live grants, but the host took itself for the only one, and the owner counted two.

**It can leak.** No check of a frame failed in that seed. But a host that takes itself for the only one gives itself leases.
In a directed simulation it was cut off with a writer and a reader, and the real hosts confirmed the reader's removal. The reader was sent a write that was made minutes later.

**Cause.**

1. The hosts are A, B and C. A's disk is copied when it has the request to dismiss C, and no roster for it yet.
2. B is dismissed too. The third roster names A alone, and the fourth A and D. B and C are no longer needed, and their stores are wiped. They keep their identities, and go on running.
3. A is put back from the copy. It calls B and C, and fills them with its old records, by which they are hosts.
4. None of the three is proven. But `election.Enough` lets unproven hosts elect if all take part, on the ground that one of them remembers. Here none does, and they sign another third roster.
5. A device brings the real one 0.7 s later. Each peer keeps the roster that it had first, and counts the votes of that roster's hosts, so neither side gives way.

Only one host in service lost its disk. The [proof](../proof.md) allows for this case, and waits for the admins' devices if most stores are new or restored. The election did not.

**Fix.** A host starts no election if none in reach is proven and any has a new or restored store. The first fix asked for most, and a tester, a model, then forked two hosts with one snapshot on the real programs. It waits for its proof, which brings the real roster from the admins' devices.
Such hosts give no lease meanwhile in any case. One that has given its word still calls, since it proves no fellow until the election ends.

**Tests.** `TestARestoredHostAndWipedFormerHostsElectNoRivalRoster` showed the fork and the leak before the fix, with a backup and with a snapshot.
Its first drafts passed without the fix, because both elections chose the same list. `TestHostsThatWereAllRestoredElectOnceTheyHaveHeardTheOwner` shows that the wait ends.

**What is left.** The fork can still happen if all of the old hosts are put back from snapshots, which leave no trace.
So it can if a disk was copied during the election itself, or an operator releases one of the hosts.
A host therefore stores that it signed while unproven or released, and stops serving once it meets a rival of that roster: `TestHostsThatWereAllRolledBackStopOnceTheyMeetTheRosterThatTheyForgot`. Its operator must then restore or release it.
Hosts that were all rolled back, and proved each other before they elected, do not stop.
