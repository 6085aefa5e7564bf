# Which faults of hosts need a person

A host that reboots [cannot tell that from a rollback](proof.md). This page says what was tried against that, and which waits are left. A model wrote the arguments. Another tried to refute those in the table of waits and could not, by reading and, for the lone host that is stopped, by a run.

## The pact

This was built in commit 0d3d3e7b, and undone.

Once the third of three hosts, C, has been away for two minutes, A and B keep promising each other to count with nobody else for five. While A's promise runs, nothing is confirmed that B lacks, so B's word proves A's next process, whatever is on its disk.

| A could count without B by | So |
|---|---|
| A lease, a confirmation, a receipt for most hosts or an election with C | A and C each leave the other out |
| A device that reaches both | A tells devices that it is bound, and they leave it out too |
| Carrying out an erasure | It is not the first to, once it has lost B |
| A restart with its note | The note has the promise |
| A reboot, and a lease from B and C | B is bound too, and stops relying on A when it meets C |
| A reboot, and B's word | B gives that once |

**It costs** up to five minutes without delivery or confirmed removals, if B is lost and C returns within that time. Before, A and C went on at once. Short partitions often shift in that way, which is why the pact waits two minutes. `host release` ends it.

The first version told every peer "I am bound", and not to whom. C then made a pact with A while that was bound to B, and a removed reader was served. `TestAPactProvesNoHostThatHasCountedWithoutItsPartner` showed it.
`TestAHostLosesPowerWhileAnotherOfThreeIsLongGone` shows the recovery, and `TestFaultSchedulesWithPacts` passed seeds 1 to 160. The election's model has no pact: a host that is choosing is not relied on.

**Why it was undone.** On real processes, a model tester had a removed reader served 65 s after a confirmed removal, with only one host rolled back, in two ways. A bound host that was stopped cleanly parted from C, which replaced the pact in its note while B still relied on it. And a device of 0.6.0 does not know the claim, and counts a bound host's vote. A leak is worse than the wait, and the pact also stopped spaces that had most of their hosts in reach. Another try needs both closed, and a model with clean stops and older devices.

## What is left

Each wait ends by itself if the missing peer returns. Otherwise it takes `host release`.

| Fault | The history that looks the same, and in which going on leaks |
|---|---|
| C is gone, and A loses power | A reached C, confirmed a removal, and was rolled back |
| Two of five are gone and a third reboots, or one is gone and two reboot | Those that rebooted confirmed a removal with the absent ones |
| A parts from B, B crashes for good, and C returns | B is cut off, and will prove A after a later rollback |
| A lone host reboots, and an admin's device stays off | That device made a removal, and the host was rolled back |
| A first host starts, or the device that named it restarts, before the two have met, and an admin's device stays off | The host had the space already, took that device's removal, and lost its disk |
| A lone host is stopped for over 15 s, and no owner's device has run since | It was abandoned, or ran elsewhere |

The first two are choices: a pact would narrow them, and pause other spaces.
A lone host could make a pact with an owner's device. No other admin's removal could then be confirmed for five minutes after that laptop was shut, which happens daily.

## Why no rule ends these waits

Three promises meet here: most hosts in reach confirm a removal, most hosts in reach deliver, and one rolled-back disk loses no confirmed removal. Take hosts A, B and C, and a rule that keeps the first two within some time T.

1. B is cut off, with a writer and a reader. A and C are most hosts, so within T they confirm the reader's removal.
2. C and the remover's device go off. A's disk is put back to before step 1, and A boots beside B.
3. A, B and the two devices now hold, and hear, just what they would if A and C had lost power at step 1. In that history the second promise has them deliver, so they do in this one, to the removed reader.

Clocks do not help, since both histories take as long. Nor does a mark of a clean stop, since a snapshot can hold it. Only memory that a rollback does not reach can tell them apart, and a reboot clears the one that every machine has.
So a rule can cover a power cut of length T only by delaying step 1 for as long, which is the pact. No rule covers one of any length.

For a lone host, leave out B and C. The remover's device is then the only other holder of the removal, and it may be any admin's. With five hosts, A stands for all that rebooted and C for all that are gone, whenever those are most hosts together. The proof's rule 2 waits in no other case.

Hosts that an owner has given up are the same argument from the other side. While nobody who knows of that reaches them, they hold and hear what they would if the owner were asleep, and must then deliver.
A lease from the owners would stop them, and would stop every space whose owners are offline. The owner cannot wait for the old hosts either, since she gives them up because they do not answer.

A model tester tried to refute this by reading. It stood for three hosts, a lone host and abandoned hosts. With one of five gone and two rebooted, a leak would take two disks that were put back, so that wait follows only from the stronger promise about restored hosts.
