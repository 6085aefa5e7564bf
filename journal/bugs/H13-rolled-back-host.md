# A host whose snapshot was rolled back served a removed person

**Found by** the project's journal. It is fixed by [a proof at every start](../proof.md), which is the second option in the table below. The milestones that this page describes were the first attempt, and are gone.

**How it showed.** Of hosts A, B and C, C is down while A and B confirm a removal. A is put back to a snapshot, B goes down and C returns. A and C were a majority, and served the removed reader.

**Cause.** Nothing on a disk shows that all of it was put back. A asked C for its records at the start, but C had never had the removal. It did know that A had gone on after the snapshot, and kept no proof of that.

**Fix.** A host stores a signed milestone at each start and every ten minutes, and gives it to its fellow hosts once it is durable. Each keeps the latest, and shows it first on every connection, so before any lease is given or taken.
A host that is shown one that it has forgotten stops, marks its store as restored and starts again. That is what the manual had the operator do, and it covers all the host's spaces.

A milestone of another incarnation of the store counts if it is dated after the last one that is stored here, and before this start, unless this store has a vote that was cast with that incarnation. That covers a host that was wiped or restored after the snapshot.
At first any date up to the present counted. A model tester showed that a host and a running copy of its home then restarted each other some fifty times.
Five fault schedules, such as 1266 and 2909, then had a wiped host with a slow clock take its old disk for a later one. The stored votes tell the two apart with no clock.
Otherwise the clock can only cause a needless catch-up there, or miss a rollback. The signature keeps a fellow host from stopping a peer at will.

**Test.** `TestAHostThatWasRolledBackHearsOfItFromAFellowHost`, `TestWhichMilestonesShowARollback` and `TestAMilestoneFromALostDiskIsNotTakenForARollback`. The script with three hosts passed on the real program.

**Cost.** A new message, and two new kinds of entry in the store. A host keeps about 150 bytes for every ten minutes in which it has a fellow host, and each of those rewrites one such entry as often.

## What milestones left open

The rollback goes unnoticed if no host in reach has had a milestone since the snapshot. A lone host is the plain case.

Take a second history, in which A is simply switched off at the snapshot, C is down by then, and nobody is removed. When A and C start, their disks and all that they can hear are the same in both.
In the second they must serve, since two of three hosts are up.

| Option | Why it lost |
|---|---|
| Ask the others for their records at every start | A host does so too. It is of no use if those in reach missed the removal |
| Count no host after a start until it has heard from one in every majority, as after a restore | Safe. But with one of three hosts down, any restart of another stops the space until the first is back, and a lone host waits for an admin after every start. When tried, `TestAllHostsRestartAtOnce` and two more of the simulation failed |
| A counter of starts | A host that is rolled back and started twice has caught up with it. It also misses a snapshot of a running host |
| A vote in each space at each start | It costs a signature and an entry for each space, and protects only the spaces of the host that tells |

The operator can tell what the program cannot, so the manual had them delete `store/log/control`.
