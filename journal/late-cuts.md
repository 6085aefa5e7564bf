# What is signed after a removal

The rule is in [the reference](../docs/reference/lease.md#what-someone-signs-after-their-removal). This is why it is so.

## The problem

By the rules a cut counts even if its signer has lost the right, since the records cannot say which came first. Peers made up for that by keeping such a cut
out of the graph when its signer handed it over in person. Any peer that had not yet heard of the removal was a way round. Through one reader's device, a retired laptop
locked out a writer and had two hosts delete their copies. A demoted admin needed no carrier at all, and a replaced founder could leave a space with no members.

## Options

| Option | Why not, or why |
|---|---|
| Someone else's cut waits outside the graph until it has its votes | Every cut then costs every device a wait and two more signatures, and the gate needs a second graph to refuse by. A write that cites a waiting cut cannot be stored, and is stranded if the cut never gets in. The signer's own graph has the cut, so a demoted admin who stays a member needs a way back all the same. Not built |
| A new rule set, with a record that annuls a cut and carries the votes | A rule can check votes only against the hosts of some past, and a thief chooses the past: one with no hosts but their own. That would let them give access back. Not built |
| **Every record enters the graph, and one that is shown to have come too late is void** | Nothing changes on the path of an ordinary cut, and anything may cite a void record. Each peer counts the votes among the hosts that it knows itself. The price is that answers depend on which records are void, and that a peer on the small side of a partition refuses for a while and then serves again |

## When a record is void

`go -C experiments run ./latecuts` tries every order of a removal and a late cut on three hosts, with stale votes and a change of hosts: about 58,600 states for each rule.

| Rule | States in which a confirmed cut is void | States in which a late one is not |
|---|---|---|
| Void whenever late, with no votes | 13,480 | 0 |
| One host's word | 5,248 | 0 |
| Every host's vote | 0 | 1,944 |
| Most hosts' votes | 896 | 0 |
| and a host stops withholding when the hosts change | 768 | 0 |
| **and a vote names the hosts that it was cast among** | 0 | 0 |

The last rule first showed 800. Those were cuts that the new hosts confirmed after the old ones had found them void. The product never confirms a late cut without
an admin, and the model had left that out.

A vote names heads, not one record. So one signature covers a burst of cuts, a host's first vote covers all that an earlier version left, and a vote for a removal
also shows what the host did not have then. That matters when the host is gone by the time the late cut turns up.

## What stayed as it was

A cut is still confirmed by answers on live connections, and not by signed votes. A signed vote outlives its host's disk, and the lease needs a majority that has the cut now.

## What failed

The simulation's schedules with a removed signer failed on 10 of the first 90 seeds.

- I counted only the present hosts' latest votes. A change of hosts between the removal and the late cut then lost the proof. Hosts now keep all votes, and what most hosts of an earlier time opposed stays void.
- A peer that the late cut itself had removed could get no votes, and a wiped host could not tell whose counted. Those two take a host's word, and votes can overrule it.
- A rival succession in force makes the real owner's later records malformed, and hides the hosts that they added. Such a record now waits for the verdict, and half of the hosts are enough for it, as for a late change of hosts.
- A device called its records current, and its own cuts confirmed, on the word of a host that it doubted.
- The real hosts confirmed a thief's host, because the record that adds a host is its enrolment, and only its grant was late.
- Two hosts confirmed a removal without meeting, each to its signer, so neither had the proof. The signer now carries the votes, for a cut that ends a right to cut.
- A device that missed `host abandon` used to take the new host's word. Now the owner's signature is passed on like a vote.

Three thousand seeds, with hosts that replace each other, found three more.

- A dismissed host gets no more records. When the owner's removal of it crossed the hosts' own, its vote seemed to oppose all that the later hosts had confirmed. A vote cast out of office now counts only if all its heads have seen the removal.
- A dismissed host that lost its disk got back only the past of its dismissal, and opposed what it had itself confirmed. Its votes now name no hosts.
- Half of the hosts were enough to void a late change of hosts, but not the grant behind a new host's enrolment. A host with that grant in force confirmed no further host, and so never had a majority to count.

## Devices that have not heard of the lease

No message can stop a device that is cut off and believes that the space has no hosts. So the only choice is not to say "confirmed". Waiting for every device would let one phone
in a drawer hold up every removal. But such a device serves only those whom it knows, so it matters only when the cut ends something older than the hosts. A new space
appoints its hosts before it enrols anyone, and never waits.

## Hosts that resigned

Hosts that had once been a majority could sign an appointment with an old past, after they had resigned or the policy had been withdrawn.

| Option | Why not, or why |
|---|---|
| A resignation ends what it has not seen | One host could undo all that it had approved |
| The other hosts countersign each resignation | It needs a policy and two hosts, and leaves a gap until they do |
| **The appointment is late, and the votes decide** | No new message. Its holder may be honest, so it becomes a former member and is told |

Former hosts could sign both an old resignation and the votes of their own time, and so void their successors. So only the present hosts judge by a withdrawal.
An undecided appointment holds up only its own holder. Otherwise a device that was away could never confirm the hosts that are to judge it.

## A first copy from a thief

I had guessed that such a newcomer counted the wrong votes. Mostly it counted rightly, but never again called a real host, since its records had them all dismissed.
Asking every first copy for the votes behind each change would strand new devices in spaces whose changes are older than votes. Calling every former host would show each newcomer to peers that were dismissed for a reason.
So it calls only those that a notice named, or that a late record dismissed. It also forgot its earlier hosts' votes once it had no hosts at all.

## Groups and horizons

Neither can be void or kept out. Others' work may cite them, and an honest peer may have relied on a horizon when it let someone in, so making that void could open old keys.
I had thought them harmless. But a group with no name kept every new admin waiting for one, and a horizon with no inventory stopped late writes from being listed for newcomers. Both are now passed over while nothing rests on them.

## Which records are late, in full

A cut or a setting is **late** if its signer's right was ended by a cut that had not seen it. So is a rival succession, and a grant by a device that only a relayed retire ends.
So is a record by the hosts that crosses a [withdrawal](../docs/reference/rules.md), and only the present hosts judge that one.
Any other grant of that sort is dead by [the rules](../docs/reference/rules.md). The records cannot tell whether a late record came first, but the hosts can.

A host never votes for a record that comes after its signer's removal. So whatever is signed after the removal was confirmed is void, whichever peer carries it in.
A peer that has not heard of the removal acts on the record until it does, and meanwhile only refuses for a cut. Without hosts, one owner's device decides, and one that had the record first outweighs the others.

A removal or a retirement is an exception where it may have been confirmed by peers other than the present hosts. It then stays in force until an admin reviews it.

| Where | It is void all the same if |
|---|---|
| The space has no hosts | Every member's device had its signer's removal first. An owner's device asks them all when the signer brings the record |
| It had not seen the space's first hosts | Every device of that time had voted that it knows of those hosts, and none had the record then |
| A recovery key gave up the hosts | Most of those had voted against it |

While it is undecided, no peer takes such a record from the removed signer itself, nor the work that cites it.
