# Revocation rules

The rules as they stand are in [docs/reference/rules.md](../docs/reference/rules.md). This is why they are so.

## The problem

Two promises bind each other. Peers with the same records must give the same answers, and a peer that
has seen a revocation must send nothing more under that grant. If any later record could void a
revocation, a peer would have to break one of them. There are no clocks to trust either: a removed
person can sign a record today that claims to have seen only last week.

## Options

These come from the project's opening survey of other systems. None was built or run here, so they have
no numbers; they fell on the promise, not on speed.

| Way to settle conflicting removals | As in | Why it fails here |
|---|---|---|
| Replay the records and let seniority decide | Keyhive, Matrix | The loser's revocation is dropped, so someone comes back |
| Everyone in a ring of removals loses | p2panda-auth, Keyline | Someone already removed can backdate a ring into being |
| Only the issuers above a grant revoke it | UCAN | Sound, but an admin cannot remove a colleague's invitee |
| One ordered log | Zanzibar, any-sync | Needs a centre |
| **Every cut counts, and admins cannot cut their peers** | chosen | A removed person can still cut older grants |

The chosen cost denies access and never gives it. The fence confines it to grants that predate the
removal, so one reissue from the top ends it.

## What changed while building

- **Relayed retires.** At first a notice could be acted on only by a device that it names. That left a hole:
  Ann leaves a space, her laptop is stolen and retired, and she is granted again; the laptop's old device
  record is live. Letting the granter write an ordinary retire would be worse, since any member could then
  kill all that an owner's old laptop had granted. So anyone may relay a notice, which kills the device but
  only those grants that have the relay in their past. The new grant cites the relay, so the thief cannot
  use it, even by backdating.
- **Device records are unsigned.** A signature by whoever happened to write one would prove nothing.
- **"Former member" is defined on the set.** "Was once live at this peer" depends on whether a grant arrived
  before its cut, and the peer that saw the cut first would never tell that device to delete its copy.
- **A clean key epoch ignores who still has access.** Counting only readers known to be lost misses an
  invitee whose grant has not arrived yet. The price is some needless new keys.
- **A bug that the random tests found.** A removal that kept invitees listed only the children of live
  grants. A remove touches dead grants too, so it killed invitees that an earlier departure had kept.

## Evaluation

Nothing dead revives, so whether a cut touches a grant is settled once, when the later of the two arrives.
A record's past is stored as runs of arrival positions, usually one. Vector clocks were passed over without
a trial, because one member can make the graph as wide as they like.

The first figures are from `go test -bench . ./internal/authority` on a 32-core AMD EPYC that was busy with other work
(load average 7 to 25), as the range of three runs unless marked.

| Measure | Target | Result |
|---|---|---|
| Check, 100,000 grants among 200 people | 200 ns | 63 to 123 ns, no allocation |
| The same among 3,000 people | 200 ns | 44 to 164 ns |
| The same among 30,000, a different device each time | 200 ns | **281 to 691 ns: a miss** |
| Revocation above 30,000 grants among 90 people | 10 ms | 5.4 to 5.6 ms |
| The same among 30,000 people | 10 ms | **7.6 to 10.8 ms: on the line** |
| Decode and add 30,000 grants, without signatures | | 155 to 184 ms; 810 bytes a record |
| A space of three hosts and three people | | 15 KB |

The check among 30,000 people is bound by cache misses. It took 1,270 to 1,530 ns (one run) while it went
from key to device to enrolment to person to tally. Pointing the key at the person, and keeping their levels
inline, brought it to the figure above. Looking the key up and reading one field of the person already takes
171 to 256 ns. A wrong guess: packing those fields into separate 64-byte objects made no difference in three
alternating runs (314 to 631 ns against 333 to 700), and was taken out.

## A second look at speed

Each comparison is three alternating runs of old and new on three cores of the same busy machine. [The last section](#figures-for-020)
has the figures for 0.2.0, and [signatures](signatures.md) have a page of their own.

**The check.** The old benchmark measured the neighbours: the code that had taken 281 to 691 ns now took 42 to 153, when the shared
cache happened to hold the graph. So a new one empties the caches, and keeps misses from overlapping. In it one read of memory takes
233 to 286 ns with the clock's 25, so no design meets 200 ns there, and the aim became one read. A device now gets a
**badge**: its key and its person's live levels, in one 64-byte line of an open-addressed table.

| Cold, ns | Before | With badges |
|---|---|---|
| `DeviceLevel` | 631 to 736 | 271 to 309 |
| `IsHost` | 1,051 to 1,532 | 258 to 318 |
| All that the gate asks about a frame | 873 to 1,284 | 299 to 352 |
| `DeviceLevel`, the first time for a device | 706 to 720 | 933 to 969 |

A badge is made by the first question, not by the record, and a change only marks it stale. So loading a graph pays nothing, and a
device that talks to three hosts does not keep 4 MB for 30,000 colleagues. A shorter fingerprint of the key would shrink the
table, but would make the answer only probably right. `Entitled` needs the grants themselves, so a badge is of no use to it. It went
from 1,631 to 1,830 ns to 1,178 to 1,347, by keeping a device's first enrolment and record inline, and remembering the past of the last heads.

**Revocation.** The preview could not be made free, since it must visit everyone who loses. So the cut goes first, and remembers what it
killed, as a list through the grants. The report counts those in again for a moment, to learn the levels before. Members' names
are also read afterwards, unless the cut may cost the revoker their own access. Among 30,000 people the mean time from the call until the cut is in force fell
from 50 to 66 ms to 4.3 to 9.0, and the worst call from 85 ms to 11.8.

The cascade itself got slower, from 4.6 to 4.7 ms to 5.1 to 5.8, when it has 30,000 badges to spoil. A wrong guess: gathering the dead in a
slice, so that their counting could overlap cache misses, took 5.7 to 6.3 ms. Walking breadth first without branches as well took 4.8 to 5.1
against the plain recursion's 5.2 to 5.5, too little for its code and its allocations.

**Loading.** The general decoder built a struct by reflection, encoded it again to prove it canonical, and then the fields were searched for in the bytes.
A scanner now reads them in place, and a fuzz target holds it to the decoder. Growing the slice of nodes was 30% of all that was still allocated, so they lie in pages.

| 30,000 records | Before | After |
|---|---|---|
| Restart, grants among 90 people | 61 to 71 ms; 62 MB in 427,000 allocations | 27 to 30 ms; 25 MB in 95,000 |
| Restart, 10,000 people | 69 to 88 ms; 75 MB in 559,000 | 40 to 45 ms; 36 MB in 229,000 |
| Bytes kept for each record, in those two | 805; 1,130 | 710; 1,040 |
| Joining, on one core | 1.68 to 1.76 s | 1.15 to 1.21 s |

Nearly half of what a grant keeps is its own bytes, which a peer must be able to pass on. Joining is almost all signatures, and none can be
skipped: a record's ID leaves its signature out, so a later record that cites it proves nothing about it.

## Hostile graphs

A cap on records was rejected: a peer that refused a well-formed record could not take any cut that cites
it, so an attacker could wedge the space. Only limits that every peer judges alike (size, depth) are rules.
The rest is made cheap. For 10,000 records from one removed member, one run each:

| Shape | Time to add them all |
|---|---|
| All of them heads | 24 ms |
| Two branches, interleaved | 0.23 s |
| Grants and removes of one person | 0.55 s |
| The same, in two interleaved branches | 9.0 s |

The last did not finish in 15 s while the fence walked the past once for each pair; it now makes one pass for
each new record. It is still quadratic overall, at about 1 ms a record, and is the worst shape known.

## How far the tests reach

A naive evaluator recomputes every answer from the set. Random histories, in which any device signs whatever
it once could and lies about what it has seen, passed 2,000 cases for each property. Twelve faults were then
planted in the evaluator, one at a time. Eleven were caught. The other, in the clean-epoch test, got its own
story. One of the eleven was caught by the stories and not by the default 100 random cases, so raise
`-rapid.checks` after changing a rule.

## Figures for 0.2.0

Each range is three runs on three cores of a busy AMD EPYC virtual machine. Figures that miss their target are bold.

    go test ./internal/authority -run '^$' -bench 'Check|WritePath|Load|Join' -benchmem
    go test ./internal/authority -run '^$' -bench Cold -benchtime 10x
    go test ./internal/peer -run '^$' -bench InForce -benchtime 2x

A check has a target of 200 ns, here with 100,000 grants and 30,000 people. *Cold* means that the processor's caches were emptied and no two
questions overlap. One read of memory then takes 233 to 286 ns. Every cold figure includes about 25 ns for the clock.

| ns | The same device again | Random devices | Cold |
|---|---|---|---|
| Level on the root | | 37 to 40 | **271 to 309** |
| Level on a group that is open to seven others | | 77 to 89 | **304 to 363** |
| Membership | 9 to 10 | | **264 to 328** |
| All that the gate asks about a frame | | | 299 to 352 |
| Entitled | 42 to 46 | | 1,178 to 1,347 |
| The first check of a device | | | **933 to 969** |

The first column is among 200 people. A device's first check makes its 64-byte entry in a cache, and allocates only if that must grow. Later checks
read just that entry and do not allocate, until its person's grants change. Someone with live grants on more than eight scopes does not fit, and is looked up in the graph.

| Task | Target | Time |
|---|---|---|
| From the call until a revocation above 30,000 grants is in force, among 90 people | 10 ms | Mean 3.2 to 3.6 ms, worst of six 4.0 |
| The same among 30,000 people | 10 ms | Mean 4.3 to 9.0 ms, worst of six **11.8** |
| The whole of that call, with the list of who lost access | | 23 to 34 ms |
| Decoding and adding 30,000 stored grants among 90 people | | 27 to 30 ms; 710 bytes kept for each |
| The same for 30,000 records about 10,000 people | | 40 to 45 ms; 1,040 bytes for each |
| Verifying and adding 30,000 records with 45,000 signatures, on one core. A peer uses all its cores | 1 s to a first document | **1.15 to 1.21 s** |
