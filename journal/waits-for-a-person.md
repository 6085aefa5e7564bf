# Which faults of hosts need a person

A host that reboots [cannot tell that from a rollback](proof.md). This page says what was tried against that, and which waits are left. A model wrote the arguments. Another tried to refute those in the last two sections and could not, by reading and, for the lone host that is stopped, by a run.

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
| A lone host is stopped for over 15 s, and no owner's device has run since | It was abandoned, or ran elsewhere |

The first two are choices: a pact would narrow them, and pause other spaces.
A lone host could make a pact with an owner's device. No other admin's removal could then be confirmed for five minutes after that laptop was shut, which happens daily.

## First hosts and an offline retirement

A device that [cannot check for a space's first hosts](bugs/offline-retirement-ends-first-hosts.md) refuses to retire another. Say that it went on, and the hosts stayed. A thief with that laptop could then give the space hosts of his own after the retirement, with the same records, and those would judge whether the retirement came first.
Only the owner knows which happened, so she must get online, or say `--end-unseen-hosts`.
