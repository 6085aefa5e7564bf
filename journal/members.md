# Members, teams and suspension

## The problem

Putting 200 people into five spaces each took 1,200 commands, and gave them 1,000 questions. `offboard` exited 0 while the leaver went on reading every space that its user was not in.
The only way to remove people everywhere was to be an admin everywhere, and so to read everything.

The constraint: access answers stay a function of one space's own records, and the lease is per space.

## Teams: compared with Keyhive

In Keyhive's design ([group membership](https://github.com/inkandswitch/keyhive/blob/0fd7e2206848dfa668750e2d20073548ad1fc59e/design/group_membership.md), a draft), a group is a principal with a log of its own.
A document adds the group, and its readers are worked out recursively through the logs of all the groups that it names.

| | A group as a principal | Delegation to leads (chosen) |
|---|---|---|
| A person joins a team that is in n spaces | One record | n + 1 grants, by the lead's device |
| What a host needs to answer | The log of every group that a space names, and of theirs | The space's records |
| The 60 s bound | Needs a lease on each of those logs. A partner's hosts being down would stop the space | Unchanged |
| Late records and votes | Would have to span logs | Unchanged |
| Keys for a newcomer | Someone must be online to give them in each space | The lead's device is, and holds them |
| Who must be online | Nobody, to change the answer | A lead, who is the one making the change |

Keyhive's is the smaller data model. But it has no lease to keep, and here each further log would be one more majority that a space must hear from every minute.

So a team is a space, and another space gives its leads grants that may be shared. Without any new rule that nearly works. It fails when one lead has to remove someone whom another added, which rule 23 allows.

Also considered, and not built:

- **Teams in the list of members.** A stolen keeper's key could then add a reader.
- **Hosts signing a team's grants, with the lead's proof inside.** It needs a second way to judge late records, and hosts have no keys to give.

A team's card was first believed for its whole week, so a lead who had been removed got the keys to a new space. The team's hosts are now asked. Granting only to the lead who gave the card would have failed when that one was the leaver.

At first any grant in a team's own space was a place. Sharing its rota then gave write access to all its spaces, so only a grant that is marked as the team's is one now.

A wrong guess: that a team would fall with its last lead by cascade. A test showed that people who were kept when an earlier lead left are below no live lead. A host may not cut them, so the admins are told.

## Suspension

| Option | Why not |
|---|---|
| Keepers are admins of every space | They would read everything |
| The gate also reads the list | The answer would depend on more than the space's records, and a cut needs votes and a new key |
| Keepers hold a keyless right in each space, and sign there | They would have to know the spaces |
| An unsigned record that any peer relays | Former keepers' signatures stay valid for ever, so any reader could use them |
| **A host signs a remove with the keepers' proof inside** | Chosen. It is an end date's mechanism again, and lateness, votes and new keys needed no change |

The first draft let a new grant override a suspension as it does any remove. But five hosts may each bring one in, and a host that was away brings it in a week later. That would have ended a grant which an admin had made since.
So suspensions are numbered, and a grant names the last one that it knows of. Duplicates and their order then make no difference, and a host needs no memory: it owes a record while the person has a live grant with a lower number.
Hosts take turns 400 ms apart, so that there is usually one cut and one new key.

Owners are not touched. Locking one out "until it is lifted" would give two keys, or one in a new list, power over every space.

### A new lead

`team add --lead` returned once the grants were on the old lead's disk. The team's name, the keys and the notices could all be there alone, and a test had been given a wait to hide that. The command now waits for receipts of the first two, and until a community peer has the notices.

### What `offboard` can know

The list names no space, so the keeper's home peer asks every community peer, and each reports four flags over all its spaces. Exit 0 needs all of them to answer, since one silent peer may be a space's only host.
In a network of 350 volunteers some peer is usually down, so exit 3 will be common. Its message tells that case from a space that is really unconfirmed.
Getting 0 there would take a lease on the list itself, which would stop every space when the gossip stops.

## The list

It could have been a space, with a grant for each member. But each device holds all of a space's records. So community peers spread it by gossip, and devices keep only the charters and the suspensions.
The digest rides on the pings that peers already exchange, so a quiet list costs no message.

A device must know a fellow member's grant without asking who sent it, which would tell its home peer. So the notice carries the sender's listing.
Names are encrypted, since 350 volunteers should not hold the names of 40,000 reporters.

Former keepers can sign anything with an old date. A charter therefore lists the suspensions that it keeps. Listings are too many for that, and are signed again by a keeper who stays.

### Decisions that cross

At first two changes of keepers on the two sides of a partition split the peers for good, and a suspension was lost in silence if its signer was dropped first. A test with four keepers and three community peers showed each.

| Option for rival charters | Verdict |
|---|---|
| The lowest hash | Former keepers could search for one |
| Both count, and only those whom both name are keepers | Former keepers could strip the present ones |
| The keepers of one side sign that they give way | Both sides can do so at once, and a keeper's device may hold either line |
| Community peers agree on each change beforehand | Paxos over a directory whose members are not agreed on, for a change a year |
| **The one that most community peers hold** | Chosen. A late rival of former keepers has no holders. It costs one survey by each peer that meets a rival |

For what is lost, the first design spread every suspension that any past keepers had signed. Former keepers could fill any cap on those, and copies at a cap never agree.
So a copy keeps only what it had itself counted, and sends it to the keepers as a question.

### Spaces without hosts

At first only an owner's device brought a suspension into one, and the person read on while it was away. Now any member's does.
The price is that a reader who once was a sole keeper, or has two former keepers' help, can forge one there. An owner's new grant lifts it.
Where the record's past has hosts it is still malformed. Its `list` needed no limit, since anyone can already remove themselves and keep those whom they let in.

No community peer speaks for such a space. For its own, the keeper's device waits until the cut is confirmed and every device that can let people in has answered.
For the others the command can only say that it did not ask. Always exiting 3 would hide the spaces that really are unconfirmed. Registering such spaces with community peers would give away what people choose them to hide.

Making a suspended trustee's approval void was rejected: a succession can claim an old past, and keepers would get a say in who owns a space. It is reported as an owner is.

## Measured

`harborline-load run workloads/members.json`, on four cores of a busy machine. Each sample is one suspension in one space. All 19 checks passed in each run.

| Run | Samples | p50 | p99 |
|---|---|---|---|
| `--duration 19s`, which ends before the partition | 104 | 110 ms | 260 ms |
| Whole, with a compiler on the same cores | 155 | 150 ms | 32.7 s |
| Whole | 155 | 199 ms | 22.9 s |
| Whole, traced, with a compiler on the same cores | 155 | 180 ms | 59.5 s |
| Whole, after the changes below | 155 | 122 ms | 4.5 s |
| The same with 40,000 members | 155 | 114 ms | 1.8 s |

### Why a partition made it slow

The guess was the healing, when the cores are full. The trace showed otherwise: every slow sample fell inside the partition, and all of one suspension's spaces were late together, by 2 to 59 s. So it had been slow to leave the keeper's home peer.

That peer ran one poll at a time for each keeper, and the poll was what carried the suspension. With 14 of 20 peers out of reach a poll took seconds, and a suspension came every two. One that did not get a turn within its command's 5 s was left to the gossip, which mostly picked peers on the other side.

| Change | What it does |
|---|---|
| The home peer passes a new suspension or charter to all peers at once, with or without a poll | Spreading no longer waits for anything |
| One poll for each person, and all peers asked together | No poll waits for another, or for 32 peers that are out of reach |
| A poll holds the device's link for 50 ms, where it was 400 | The keeper's other requests get through |
| A later round asks only the peers that have yet to confirm | A wait of 10 s for one slow space asks its hosts 30 times, and no longer all 350 peers |

They were measured only together. `TestSuspensionsReachThePeersOnTheKeepersSideOfAPartitionAtOnce` shows the fault in virtual time. The samples of 2 to 5 s that remain have not been traced.

### Imports

1,500 invitations took 32 s, since each rewrote the file of all of them. One write for the whole import makes it 0.12 s.
Rows with cards still take 5 ms each, and 12 ms with a team. Most of that is handshakes: each card is looked up, and each notice is handed in, under a throwaway key.

### A space that never followed the list

A browser test failed once under load. Joining stored the membership, woke the upkeep, and only then gave the mesh the list. If the upkeep ran in between, it asked the mesh for the list's ID, got none, and was not woken again. The ID now comes from the stored membership.

## How the list spreads, and decisions that cross

- A **listing** counts while its signer is a keeper of the last charter. So the keeper who completes a change of keepers first signs again the listings of those who leave.

Every community peer keeps the whole list, and a member's device only the charters and the suspensions. The reply to each ping has a digest of the list, and only a difference starts a comparison.
A device asks its home peer for listings, which only members and keepers are shown. A notice of a grant carries its sender's own listing, so the receiver need not ask who that is.

A keeper's home peer takes a suspension to every community peer at once. Each answers whether any space that it hosts has yet to confirm it, is owned by the person, has them as a trustee, does not follow the list, or has let them in again. The keeper is told only which of those five were said, and how many peers answered.

Two changes of keepers can be completed on the two sides of a partition. Former keepers can sign a rival at any time, so nothing in the two charters says which stands.
A peer that meets a rival asks every community peer which it holds, and a device asks 16 at random. If over half of those hold either, the one with more holders stands, or of equals the one with the lower ID.

A **lapse** is a decision that counted in some copy and has stopped counting. It is the charter that gave way, or a suspension whose signer was dropped before it had spread.
The community peers and the signers' devices that had counted it send it to the present keepers, who are asked whether to sign it again. A space that has brought a suspension in keeps it.

It names the team, its hosts, and up to eight leads with their places. Before a device grants to those, it asks the hosts under a throwaway key which of the places have ended, and needs more than half to answer. A card without hosts is refused.
So anyone who knows a team's ID, as those in its spaces do, can learn whether a peer hosts it, and whether a place whose ID they know has ended.

## What a team may give back

### The problem

A lead's device passes a team on into a space with nobody present. It held back only for a remove that was newer than the team's own grant.
So a change of owners, a lowering, a new place or a new grant to the team each undid an admin's decision: [the bug](bugs/team-gives-access-back.md).

### The rule

Whatever was taken from a person by name stays taken, however long ago. A team gives them no more than they were left, or have been given by name since.
At first any revoke counted. A tester ended a lead's stint as an admin and then made him a member, and he lost the space. So a revoke counts only for terms that it left the person without.

That needs to tell a revoke that is aimed at a person from one that ends a place, or the team's stay. These options were weighed, and only the last was built.

| Option | Verdict |
|---|---|
| Count only cuts since the team was let in | It is what failed. Changing a team's level lets it in again |
| Count the revokes that an admin signs | A lead is often an admin too, and `team revoke` is an admin's |
| Ask the team whether the place had ended | The two spaces' records have no order between them, so a lowering before a new place looks like its end |
| **The team's own revokes carry its mark** | Chosen. It changes no answer, and rule set 5 is not released |

The rules do not enforce any of this. A hostile lead can let in anyone under a new key, so enforcing it would protect nothing.

### The last lead

A team whose last lead in a space leaves it now stays there, and the admins are told. Otherwise a handover emptied every space.
It still falls with a last lead who is suspended or removed from the space. That lead is the one who is not trusted, and the admins are shown who fell.
