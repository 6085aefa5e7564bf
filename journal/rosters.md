# One numbered line of rosters

## The problem

A host was whoever had a live `hold` grant. Grants merge in any order, which suits access and does not suit a majority. Four known issues came from that:

- A retirement [ended the hosts](bugs/offline-retire-ends-hosts.md) that the lost device had added unseen, and set replicated writes aside.
- A dismissal [ended an appointment](bugs/H8-offline-dismissal.md) that it crossed.
- Resignations that crossed a change [left it unconfirmed](bugs/crossed-resignations-strand-a-change.md) for good.
- A dismissed host [could not be shown](bugs/H9-hosts-named-by-hand.md) who had followed it. Without the owner's override and a second appointment, 99 of 400 simulated moves left one "needed".

Each earlier fix had added a case in which a host's signed vote stood in for its answer. Two of those had to be taken back.

## Options

| Option | Result |
|---|---|
| Call a crossed appointment late, for the votes to judge | Tried as a patch. It mended the dismissal. The retirement stayed pending, and changes still crossed |
| Each host signs one list for each number | Worked through. Three hosts that each sign another list are stuck for good |
| No agreement: hosts sign the growing set of requests | Worked through. Two signed sets are comparable, but the line can fork, and a majority must then be counted in every set between them. That is the old design again |
| **Paxos for each roster, in which the signature is the acceptance** | Built |

A host that has given its word stops counting until it has the result. That costs no availability in the long run, since finishing the election takes the same majority as a lease. In return there is one set of voters at a time.

## What the model found

`internal/sync/election/model_test.go` runs the real code through every order of calls, deliveries, restarts and one lost disk. In each state it checks that one list at most is decided, that the old hosts no longer make a majority once one is, and that a roster can still be had.

**My first version forked,** with three hosts, two calls and one lost disk, after 112,830 states. A host promised, lost its disk, and was proven by its fellows before the caller had bound itself. It then helped to decide an earlier round, while the caller signed another list in its later one.
I had guessed that tying a promise to its connection would do. With five hosts it does not, since the wiped host need not meet the caller. The caller now asks again once all its promisers are bound, which costs one round trip.

| Hosts | Calls | Restarts | Lost disks | States, none with a fault |
|---|---|---|---|---|
| 2 | 3 | 2 | 1 | 1,196,999 |
| 3 | 2 | 1 | 1 | 3,016,517 |
| 4 | 2 | 0 | 0 | 1,874,076 |
| 5 | 1 | 1 | 1 | 805,403 |

Each state is followed by up to two more calls with no fault. Leaving out any of four rules makes the search fail. Recovery is not in this model: it needs no election, and the rules' own tests deliver it in shuffled orders.

## Rival first rosters

Nobody comes before a first roster, so an owner's device signs it, and a thief can sign another with an old past. Two devices can also do so in good faith, so all peers need the same choice in the end.

| Tried | What went wrong |
|---|---|
| Switch to the preferred line at once, and doubt it until the known hosts have it | A host that had been dismissed unseen said that it had it, and a colleague sent the thief a write. The true rosters were hidden on the losing line |
| Believe the other line once a retire has made the first lapse | Worked through. A thief can wrap his own retirement notice with a past that has his roster and not the true one |
| **Keep the first, and yield only with a lease that began after the rival came** | Kept. The lease shows that the signer is not retired |

A newcomer whose first copy was the thief's goes by the first roster that all its own grants had seen.

## Costs and limits

- A change of hosts waits for most of the hosts, where it used to take effect on the owner's device at once. A dismissed host is sent ciphertext until then.
- Half of the hosts with the senior among them used to be enough. That was for a second host that never came, and such a host is now never seated. With one of two hosts gone for good, it takes the recovery code.
- A lone host whose disk has no room for one more entry cannot sign others in.
- Most of an earlier roster's hosts, if dishonest together, can mislead a peer that has been away since then. A recovered roster ends that.
- The first hosts of a space that had none still end with a retirement that has not seen them. Nothing tells them from a thief's.
- Changes from before a space's first roster are still confirmed by answers and votes. A removed device that was away while all its hosts were replaced under an earlier release is shown no votes, so it needs a recovered roster.

## The messages that change hosts

Hosts [replace each other](../docs/operators/hosts.md) with two messages. A host that finds a step due sends the other hosts a **motion**: the grant or revocation that it proposes, not yet in force.
Each checks the step for itself, and if it agrees answers with an **approval**, which is its signature of that motion. A refusal is silence.
Once most hosts have approved, the proposer puts their signatures into the record, which then spreads like any other. A host that has proposed or approved a motion refuses another host's for 5 s.

The hosts meet such a request, or an owner's, with an **election** of the next [roster](../docs/reference/rules.md). It is single-decree Paxos, in which a host accepts a list by signing it.
One host calls a round, collects promises from most, checks that they still hold, and proposes a list. A host signs only changes that its records ask for, and sends each step after all its records.
From its promise until it has the roster, it gives no lease, confirms no cut, and proves no fellow that has restarted. A newcomer is proposed only once it answers.
A host with a full disk takes part from memory, and has no proof after a restart. It calls a round only if it is the only host.
If most hosts have new or restored stores, none starts an election until one of them is [proven](../docs/reference/lease.md).

A former member may know none of the present hosts. So a host shows it its **lineage**: the rosters since the removal, and no other record. The former member checks their signatures, and then hands over to that host.

## Rival rosters

A thief, or former hosts, could sign a rival roster. A peer keeps to the one that it had first.
But a host that signed its own while it was unproven or released may have forgotten the rival. It stops serving when it meets that, and `status` tells its operator what to do.
A newcomer may have had the thief's first. It switches to the rosters under which it was let in as soon as it hears that the thief's device was retired. It also does if the thief's hosts call a retirement or a change of owners void.
A change that its hosts did not sign, as before a space's first roster, waits until most of them have it. Meanwhile a lease needs a majority of the old hosts and of the new.
