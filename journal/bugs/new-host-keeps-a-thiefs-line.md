# A new host kept to a thief's line of rosters

**Found by** the simulation, in seeds 2789 and 2126 with a removed signer.

In both, the owner appoints a host and retires a stolen laptop. The thief forges a first roster, and his host reaches the new one before any other does. It sends the forged roster first, and seats the newcomer beside itself.

## It never recovered (2789)

**How it showed.** The new host refused the owner's records as malformed, and called its own current.

**Cause.** A newcomer left a first roster once its signer was retired. This thief had the recovery key, and had signed a rival change of owners. That made the retirement late, and the hosts of his own line found it void.

**Fix.** A line is suspect too if its hosts have found a retirement or a change of owners void. A peer that was let in under another first roster then goes by that one, and puts those records back in force for its hosts to judge.
It also drops the lease that the thief's hosts gave it.

The rival may have been founded in good faith. Then the votes of the peer's own hosts uphold it, and that settles it.

| Tried | What went wrong |
|---|---|
| Only excuse the refusal | The host then refused an item, and stayed with the thief |
| Leave the line, and let the true hosts' votes undo its verdicts | Those votes cite the owner's later records, which are malformed until the verdicts are undone |
| Always go by the first roster that one's grants have seen | Worked through. A thief can sign a grant to any member with a past of his choice, and would lead that member to his line |

## It disagreed on what is void (2126)

**Cause.** This host did recover, since the retirement made the forged roster lapse. Peers that had the true roster first held the forged one void. Here it had only lapsed, and nothing asked the votes about it.

**Fix.** A lapsed roster that would otherwise displace another is put to the votes, once the peer is sure who the hosts are.

My first version judged it at once, and never came to rest. With the roster void, the early appointments counted as pending changes again. That made the thief's host the judge, and its vote put the roster back.

## A removal stayed pending after rival first rosters

The directed tests found this one. A removal is not confirmed until every device has said that it has heard of the space's first hosts. Each peer took those to be the ones that it had had first, so a host waited for a word that devices did not know they owed.
It also happened with no thief, when two devices each named a first host. All now go by the founded roster that is in force.

## Tests

`TestANewHostLeavesAThiefsLineOfRosters` and `TestWhoeverWasLetInUnderALosingFirstRosterStaysWithTheWinner`.

## What a first copy cannot show

Until a peer meets an honest one, a thief's first copy is all that it has. The same records arise if two of an owner's devices each name first hosts, and the winner dismisses the loser's. There the peer must serve.

A thief with the recovery key can go further: retire the owner's device with an old past, and admit the newcomer himself. Each side then has a first roster, a grant to the newcomer and a retirement of the other, all with the same key's word.
Swap the two devices' names, and the thief's history is the owner's. No rule can choose between them, so [the promise](../../docs/reference/lease.md#the-promise) assumes that a peer's first copy is not a thief's.
