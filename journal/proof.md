# A host proves itself at every start

## The problem

A host that has forgotten a cut can make a majority with one that missed it. Four leaks had that cause, each with a script or a test: a rolled-back snapshot, a backup older than the host's appointment,
and a lone host that was killed before it had stored a cut, or the flag that stood in for it. Each earlier fix had added a way to notice one kind of forgetting: milestones, flags, and conditions on an owner's word "newcomer".
None can be complete, since [a rollback can look exactly like a restart](bugs/H13-rolled-back-host.md). So every start [that the machine's memory cannot vouch for](#the-machines-memory) counts as one, and those three mechanisms are gone. [The rule](../docs/reference/lease.md#a-host-proves-itself-at-every-start) is in `freshness/proof.go`.

## What it costs

The share of the time in which no host delivers, in 30 simulated days of the real node. Each host is up 97% of the time, by itself, and the only admin is online 8 hours a day. Nobody releases or replaces a host.
Both versions meet the same outages. It is one seed: `go test ./sim -run XXX -bench Availability -benchtime 30x`.

| Hosts | Outages of 1 minute, before | After | Of 10 minutes, before | After |
|---|---|---|---|---|
| 1 | 2.9% | 65% | 2.8% | 48% |
| 3 | 0.038% | 0.37% | 0.13% | 0.61% |
| 5 | none seen | 0.048% | 0.012% | 0.040% |

These hosts restart 43 and 4 times a day, far more than real ones. By arithmetic, one restart of a lone host costs that admin's space 5.3 hours on average, which is 0.7% at one restart a month.
Writes are saved throughout.

The model lacks the worst case. If one of three hosts is dead and another crashes before the repair, or one of five is dead and two others restart together, the space waits until a person releases a host. Repair waits too, since it needs witnesses.

## Options

Of these, only the chosen ones were built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who can prove a host, short of all the others | Witnesses | Any host with an intact store. Four of five would then get over a power cut, but two that were rolled back together would prove each other |
| A lone host | Every admin's device, not necessarily at one time | Any owner who still holds a lease, as before. She can have missed another admin's cut: `TestARolledBackOnlyHostWaitsForEveryAdmin` |
| Who may release from afar | An owner with the recovery code | Any admin. The forgotten cut can be that admin's removal, or that laptop's retirement |
| An unproven host with an intact store | Compares content with the others, and serves under a lease that others gave it | Treating it as wiped. It would believe records as it does a first copy, and gain no safety |
| A clean stop | [Parting](#a-planned-stop), where one of three hosts is away | Counting it as a crash, as at first. One planned restart then stopped the space |

A lone host that is rolled back with no trace can still lose a cut that no admin's device has, such as a writer's removal of her own invitee. Waiting for every member would close that, and would seldom end.

## The machine's memory

A killed process loses its own memory, and not the machine's. Package `proofs` writes the store's incarnation and durable position to a note there after each commit, before anything relies on that commit. A start whose store reaches the position inherits the proofs in the note.

| Danger | Answer |
|---|---|
| A store that was rolled back grows past the position | The start that finds it short erases the note |
| The records that proved the host are not durable yet | A proof enters the note only with the commit that covers them |
| A cut is in force and the disk is full | The note is erased |
| The machine is put back with its memory | The wall clock then jumps against the machine's own, as in a sleep, and the note is void |
| The home ran on another machine, in another container or under another release meanwhile | That run needed other peers for its proof, and [they say which run they met last](bugs/note-outlives-another-run.md) |
| The host had parted, and its fellow relies on its silence | The proof counts once it has met that fellow no longer waiting, or [is shown a later lease](bugs/clean-stops-need-the-last-host.md) |

To an election this is a restart with its pledge intact, which the model covers with and without a rolled-back disk.

## A crash with one host away

A model tester's churn run destroyed one of three hosts and killed another, and the space waited for a person. It [still can](waits-for-a-person.md) if the second one's machine goes down. Call them C and A, and the one that runs on B.

| First history | Second history |
|---|---|
| C is dead. A crashes, and starts again later | C is only cut off. A loses touch with B and reaches C. A newly recovered device retires a stolen laptop there, A and C confirm it, and that device is switched off. A is rolled back, and starts beside B |

A, B and every device that they know of see the same in both. To deliver in the first is to serve the thief in the second. A lone host is the same with no B or C, and so is the first start after 0.5.0, whose hosts do not part.
So a rule can only choose which promise to give up.

| Option | Result |
|---|---|
| Most hosts and every admin's device prove a host | [Built](../experiments/adminproof/proof.patch). With three hosts and outages of 10 minutes, the pause falls from 0.61% to 0.42% (one run of the benchmark above). But a writer's removed invitee is served again: `TestAFellowHostAndEveryAdminDoNotProveAHostThatCrashed` |
| The same, and a cut is confirmed only once a known admin's device has it | Not built. Whoever has lost the only such device could not lock its thief out while a host is down |
| While C is away, A promises B to count with nobody else | [Built as a pact that expires, and undone](waits-for-a-person.md#the-pact). If B then fails and C returns, the other two wait for up to five minutes |
| Trust a disk at its first start after an upgrade | Not built. A snapshot from just before an upgrade is the likeliest to be put back |
| **Otherwise wait** | It costs time, and never an answer |

## A planned stop

A host that stops on purpose can rule the second history out. It gives up its proof, and B takes all that it has. From then on nothing can be confirmed without B, so B's word is enough for A's next start, whatever is on A's disk by then.
This was first rejected, since B could not know that no other run of A had come between. It can, if every way to a proof passes through it:

| A hidden run could be proven by | So B |
|---|---|
| B's word | Gives it once |
| The records of B and C | Says that it is waiting, and its records then prove nobody |
| A lease that C or an owner got from B and C | Helps nobody to a lease, and stops waiting if it meets C |
| Any of those, before A's farewell had reached B | Has the parting process answer once more |

In the simulation, with C dead and the owner offline, A and B restart in turn and each counts again within 20 s, also on an old or empty disk. Without parting the first does not.
Letting B give its word twice fails `TestPartingProvesNoHostThatHasRunSince`. Each of the other guards fails `TestAHostThatWaitsHelpsNobodyToALease` or a test in `freshness/parting_test.go` when it is taken out.
The fault schedule with planned stops passed seeds 1 to 300, in which a waiting host gave its word 339 times.
B's word is a lease of no age. A once took off the allowance for slow clocks for the time that the answer had travelled too, and so refused one that it had asked for 3 ms after its start and got 126 ms later. With random stalls of up to 150 ms on real connections, 7 of 120 runs failed. A lease of no age now needs no allowance.
If B restarts meanwhile, or its one answer is lost, A waits as after a crash. Five hosts with two away would need two to wait together, which is not built.

## A new host

A new host cannot tell itself from a restored one, and an owner's word that it is new can be stale. What is never stale is the age of a lease: "I have every cut that was confirmed by then".
A process that started before then remembers the rest. So a lease is shown to an unproven host even when it has ended.
The device that made a space has such a lease until it first meets another peer, and stores that fact. So a space that was made offline still starts with one host down.

## What failed

- The first version asked for a majority of witnesses. A fourth host that had been set up after one of three died could then never be proven, and its appointment stopped a space that had been working. Half of the hosts are enough, since the rest are no majority.
- With half, a wiped host could vote on its own dismissal, because half of the hosts and the senior one confirm a change. So a host that is leaving still needs more.
- A new lone host was proven by the owner's records a round trip before her lease came, and then waited 3 s to gather content that it never had.
- About 25 tests restarted a host away from those who could prove it, and expected it to count. They now release it, or start the others.

## A long lease

A lease lived only in memory, so a restart or a laptop's sleep ended 72 hours of it. One of over a minute is now stored with the wall clock's reading, each thirtieth of its length and every 10 minutes at least. A restart loses that much at most.

| Danger | Answer |
|---|---|
| The clock is set back to before the last reading | The lease ends, and that is stored, so it stays ended when the clock has caught up |
| It is set back by less than the time that the peer was off | Nothing here shows that. So a resumed lease is not passed on, and serves nobody who says that their own long lease has run out. It takes two wrong clocks, or a wrong one and a liar |
| The peer saw a cut and had no room for it | The stored lease is erased, which a full disk allows |
| A lone host resumes its own lease | It stores none, since that would be to trust its disk again |

The price of the second is that a colleague whose lease began much earlier is cut off when theirs ends. A short lease is not stored: it would cost a write for each space every two seconds.

## The rules in full

Nothing on a disk shows that it was rolled back. So a host on Linux keeps a note in the machine's memory, in `/dev/shm`, of how far its store is durable and which spaces it has proven.
If the process starts again within an hour, and the store still reaches that far, it has forgotten nothing, unless another process ran meanwhile that kept no note there.
So it asks the other hosts which of its processes they met last, and when. It counts again once they and it are a majority, unless one has met such a process since the stop. A lone host asks an owner's device that has run since before the stop, or nobody if the stop took under 15 s.

After any other start, a reboot or a sleep, it counts in no majority until it has the records of:

1. a host or an owner whose lease began after that start; or
2. half of the hosts, each proven already; or
3. all the other hosts. If there are none, or most were restored from backups, or one was and none is proven, it needs every admin's device too, apart from the standby that a source's trustees hold. A lone host that was restored also needs those of everyone who may invite others.

If no host ran on, it also listens for 3 s, in which hosts that have replaced it call. It is then a **witness**. Until then it saves writes, and `status` says [whom it waits for](../docs/operators/operating.md).

A planned reboot is allowed for among three hosts. Say that A is stopped while C is away. A first gives up its proof, and leaves all that it has with B.
B then helps nobody to a lease until A or C is back. Nothing can be confirmed meanwhile, so B's word alone proves A when it starts. A's note counts only once B has stopped waiting. If B is stopped cleanly too, it leaves word of that with the owners' devices in reach.
