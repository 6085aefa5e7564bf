# Why each line of the threat model stays

[The threat model](../docs/threat-model.md) should list only what cannot be defended. Each line was read against that, and the product was then tried as a user would.

## What turned out to be defensible

| It was | Now |
|---|---|
| A sealed home showed the number of sources | [One container](aliases.md#hiding-how-many-there-are) |
| A sealed file's size could match a known public document | Every sealed file is padded |
| A newsroom's host could recognise a large file that came from a source | [Coarse classes](size-classes.md) in every space |
| A bare `--peer` address was trusted for ever. Any later network could block the real peers, answer there, and hand out a false directory | The first key that answers is kept |
| A colleague could be let into a source's space, which only the manual warned of | Grants, invitations and shares are refused there |

## What nothing can prevent

| Line | Why |
|---|---|
| Cards and links changed on the way; a bare address the first time | A first contact needs some other channel |
| The reader's machine, a running or unsealed device, the recovery secret, a source's code | Whoever has the secret is, to every peer, its owner |
| A reader copies, or a removed member keeps, what they read; a host keeps what was erased | No program controls another's machine |
| An observer sees addresses; whoever is dialled sees the caller; a source's own host sees the reporter's address | That is how the internet works. A proxy moves it to the proxy |
| Cut connections; a cut-off peer serves until its lease ends; a colleague writes under the old key | A peer cannot act on what it has not heard. A space without hosts or a lease has nobody to ask |
| A host withholds, gives false receipts, or backdates; a member gives a false receipt, or says that a copy is safe to delete | A receipt is someone's word. No proof shows that data will still be kept tomorrow, or when it arrived |
| A rolled-back disk; someone who writes to the disk | Nothing on a disk can tell that all of it is old, or that the program is |
| Guessing a passphrase offline | The disk holds all that is needed to test a guess. scrypt only makes each one dear |
| Old blocks on an SSD, in snapshots or in backups; a source's swap and shell history | They are below or beside the program |
| Marks and content that trace a copy; text that is pasted past the guard | Only a person can tell what gives a source away, and pasted text does not say where it came from |
| A file that takes over the examining process lies about itself | That process is what reads it. It has nothing else |
| A home with no passphrase confirms a known file | The hold on files from a narrower scope needs that memory, and there is no secret to keep it under |

## What comes with a right that users need

| Line | Why |
|---|---|
| Hosts, relays and members have the graph, and hosts see who wrote what and when | Each must decide for itself who may write and who may be sent what |
| A card's holder asks who is online; keepers of mail see a person's key and address; strangers fill the waiting grants | A new colleague must be able to reach someone, and keys cost nothing |
| A device at a fixed `--listen` address, or at one that it announced, is recognised there; a member announces any address | Colleagues must be able to dial it there. A dial sends only a handshake |
| A space's ID confirms its public documents; a removed admin keeps their signing keys | A follower has only the link, and may not see the graph |
| Chosen keys make someone a host | Placement has no coordinator. Networks admit only members by default |
| Writers overwrite and fill quotas; admins erase; trustees take over or read; members force new keys | That is what the right is. An honest use looks the same |
| A writer holds up `ls` or one erasure with a version that nobody can open | It looks like one whose key is on its way, and to pass over it would be a wrong answer |
| Whoever may invite grows the graph | Peers that refused different records would give different answers |
| A host ends a dated grant early; a removed member's cut denies access until it is reviewed | The rules have no clock, and must refuse where they cannot tell |
| A removed member asks whether a known version is held | They must, before they delete what may be its last copy |
| Readers see where and when authors typed; a newcomer sees closed versions' sizes | Edits are combined by the first, and writes are checked by the second |
| Many connections use up a peer | Anyone may connect to a community peer, and limits bound only each one |
| A sealed home shows its card and listening address | They are what its owner hands out, and `id` must work before it is unlocked |
| Metrics need no password | They are off by default, are totals, and listen where the operator says |
| A reloaded tab shows whatever has the port | A browser cannot tell programs on loopback apart |

## What can only be made smaller, at a price that we did not pay

| Line | The defence, and its price |
|---|---|
| Traffic is matched by size and time; an alias comes online with its reporter | Sending at full rate all the time, from devices that are always on |
| A host sees which documents are fetched on demand | Fetching everything, which a device does whenever it has the room |
| Very large files are recognised | Padding each to the largest. Twice today's cost would leave some alone in their class still |
| Planted text tests guesses at a secret | No compression, which doubles what text costs. It takes a writer and a host together, and many saves for each guess |
| A sealed home shows roughly its total, and what changed between two copies | A file as large as the disk, rewritten all the time |
| A future quantum computer | A hybrid handshake [breaks the budget of a reconnection](transport.md#key-exchange), and would leave hosts' ciphertext as it is. Using it for sources alone would mark their connections |

One line is not a limit but a gap in testing: the confinement of the examining process has been run only on Linux. Where it fails to start, files count as unchecked.

## Some cases in full

- An alias sends its marks at random times, about ten minutes apart, whether or not it has new ones. Their size can show that some were added.
- A [voucher](../docs/reference/members.md) tells a host that a space is a source's, and not whose. A home peer could refuse one member's orders for the first mint, so that they alone use the second. A host that works with it could then tell their vouchers.
- A removed admin keeps the signing keys of the public documents that existed. That gains them nothing while most of the hosts in a follower's link are honest and answer. Otherwise one hostile host can give the follower a false withdrawal, and most of those that answer a false text. The follower is put right when the link's hosts are back, or by following a newer link.
- An admin who lacks a public document's key can withdraw it unsigned, and publish it again only at a new link. A follower takes that from most of the hosts in its link, so those can make it drop its copy. If they have been replaced, it keeps a copy that is marked as stale.
