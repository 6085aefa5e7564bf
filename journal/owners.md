# Changing owners

The rule is in [the reference](../docs/reference/rules.md#succession). This is why it is so.

## The problem

Owners were fixed in the genesis. One who left or was detained read everything for good, and nobody else could manage the hosts.
Any remedy had to keep answers a function of the set of records, revive nothing, and give no owner a way to take another down.

## In place, or a new space

| Option | Why not, or why |
|---|---|
| A signed succession to a new space | Every item is signed for its space, so documents would be copied and their history would lose its authors. Links, folders and the IDs of public documents would change. Two successions from one space are the same fork as below. Not built |
| **A new kind of record** | Nothing moves. It is a cut, so confirmation, the lease, new keys, vouching and review apply to it as they are |

## The search

`go -C experiments run ./owners` tries every history of three possible owners, an honest and a hostile trustee, up to three successions and one owner's grant, with every past that each
could claim. Honest people sign one line of successions, and the hostile sign anything. A rule that has lost is not searched deeper. It takes two and a half minutes.
The search to two successions was run before the product's code was written, and the deeper one finished after it.

| Rule | Histories | Shortest counterexample |
|---|---|---|
| Any one owner decides | 15,236 | A hostile owner names another, whatever the trustees want |
| A dropped owner's grants all stand | 11,336 | They grant after they are dropped |
| Of rivals, the longer line or the lower hash wins | 5,266,484 | The dropped founder picks a lower hash, and is an owner again |
| Rivals both count | 1,345,655 | The dropped founder lists themselves in a rival |
| Rivals keep whom both list, and those who are left decide | 345,700,697 | The founder names a trustee, signs a rival without one, and then settles the fork alone. This takes three successions |
| **Rivals keep whom both list, and each side's deciders must settle it** | 342,358,925 | None that revives anything or gives access, and no duel unless the hostile were once a quorum |

One promise failed under every rule that keeps a dropped owner out: that a founder cannot harm their successor. No rule can keep it. A sole founder signs both "B follows me" and "C follows me", and
the two records are alike in all but their hashes. A function of the set must seat both, neither, or one that the founder can pick. Only neither is no leak.

So that case is narrowed outside the rules. It takes the founder's recovery secret. The succession that most hosts had first stands, and its rival is
[void](late-cuts.md). And a genesis may name trustees, after which no owner was ever a quorum.

## Smaller choices

- **Recovery keys approve, not devices.** A retired device's cuts still count, so a thief who could sign a succession could leave a space with no owner.
- **Trustees replace the owners as deciders, and do not sit beside them.** Two quorums need not overlap, so an owner back from detention could make a rival by accident.
- **A term leaves out its approvals.** Otherwise the same proposal with one signature more would be its own rival, and its proposer alone could unseat every later owner.
- **An item names its author's seat.** Owners used to name no grant. An owner who came back would then have made their backdated versions current.
- **A source's space has a standby owner,** whose secret is split by Shamir's scheme. Trustees in its records would show colleagues' keys, and approvals alone would hand over a space whose only other reader has gone.
  The price is that enough trustees can read it without a trace in the records. Splitting the alias's own secret would have needed no record, but those shares could never be withdrawn.
- **A mistake that reading found.** An owner could replace themselves in one step. Their device had then lost the right to give the successor keys, and would have deleted the only ones. That is now refused.

## Checks and cost

The naive evaluator and the load checker's model each have the new rules. The product agreed with the first on 3,000 random histories for each property, half of them with successions, and with the second on 3,000.
The random tests found that a preview misjudged a former owner's backdated cut.

A check reads one bit of a byte where it read a boolean. Eight alternating runs of `go test -bench 'Check|WritePath' ./internal/authority` on one busy machine, as the least and the median in ns:

| | Before | After |
|---|---|---|
| A check on the root, among 3,000 people | 34, 38 | 33, 44 |
| On a group | 47, 53 | 47, 63 |
| `Entitled` | 58, 68 | 59, 67 |
| `Proof` | 78, 95 | 75, 93 |

Single runs ranged up to twice the least on both sides. Spaces with many successions were not timed.
