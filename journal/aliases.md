# An alias for each source

Every host of a source's space saw the reporter's everyday key as its owner. Placement follows the owner, so those hosts were
often the newsroom's. A newsroom's own list-only peer was asked first, and got five of five such spaces.

Only the chosen design was built. The others lost by reasoning, and have no figures.

## Where the second identity lives

| Option | Why not, or why |
|---|---|
| One node, with a device key for each space | A connection carries many spaces under one key. The gate, routes, leases and receipts would all need an identity beside each space, and one slip sends a source's space on the everyday connection |
| A second home and process | Nothing can slip, but the user runs, links, recovers and retires each by hand |
| **A peer nested in the everyday one** | It shares no socket, store or key, so there is nothing to mix up. Recovery, retirement and placement run unchanged. Requests have to be routed, and lists merged |

With 50 aliases each cost 450 KB (the hosts' share included) and 45 B/s, and a request by name took 0.35 ms in place of 0.08 ms.

Contacts, event streams and the folder manager are shared. A manager for each alias would have lost the check that holds back a
file copied from a source's folder into the newsroom's.

## Its keys

| Option | Why not, or why |
|---|---|
| Derive the alias from the recovery secret | No device has that secret when it invites a source |
| Derive it from a secret that all devices share | A retired device keeps the secret, and can certify itself again for ever |
| Certify every device directly, each with a signed notice of its own retirement | A thief can play the others' notices. A notice must also name in advance who reviews the grants |
| **Copy the shape of the person's tree of devices, and seal the root to the recovery key** | Whoever may retire a device can retire its keys, by the rules that exist. No device keeps the root |

The keys travel in the person's list, which a stolen device can rewrite. So each device keeps what it first heard, and lists it again.
A device that the recovery key certified has no parent to copy, and gets its key from any other. When that other is retired, the
recovery secret is at hand anyway, and certifies a new key.

## Its hosts

Hosts of the person's other spaces and list-only peers are left out. Refusing when there are no others would have ended sources
in a network of three peers, so they are then used, and the reporter is told.

The first version always preferred peers other than the reporter's home peers and likely hosts. Anyone can compute those from her
key. With 12 peers, one of the few that were left hosted five of five spaces, so the avoidance itself pointed at her. Without a
proxy it is still the smaller leak, since such a peer would see both keys come from one address. With a proxy it is now off.

## Hiding how many there are

Each alias had a directory, so a sealed home showed how many sources its owner had, how much each had sent, and when each last wrote.

| Option | Why not, or why |
|---|---|
| Decoy homes | Real ones grow and change, and decoys would have to be made to do the same for ever |
| Aliases' entries in the everyday store | Nothing to pad, but whoever knows the size of the everyday spaces can subtract. Replay, the archive and budgets would all have to pass over foreign entries |
| bbolt, with sealed values | It maps its file, so nothing can seal beneath it. Its pages show in the clear how many keys are live and how many commits there have been. It also needs free room to delete, leaves deleted pages as they were, and cannot run on the tests' failing disk |
| SQLite with an encrypting layer | A large new dependency, whose journal is a second file as large as the last write |
| **Blocks in one file, over the sealed log's sectors** | It is our own code, about 950 lines. But it has no cryptography and no table to commit, and the store's crash histories run on it |

Only the last was built. Each block's header says which part of which file it holds, so an append and its sync cost one fsync, as before.
The price is at the start, which reads a header for each 64 KiB. With 50 aliases and no passphrase, an invitation took 61 ms and a restart 270 ms, in one run. An alias does without the archive, which is a bbolt file, and so keeps its old versions' index in memory.

We guessed that the container and a padded table of aliases would be enough. Listing what an alias touches found more:

- The person's list has an entry for each alias, and the contacts may name sources. So every sealed file is now padded, and these to 64 KiB.
- The table's own time of change said when the last source was invited. It moved into the container.
- The times of the list, the contacts and the record of reads said the same. They are written again at each start and stop, and every five minutes.
- A container that nothing writes to shows that it is empty. It is touched every 30 s.
- Files that are written just before and just after the aliases stop would time them. That now takes at least 300 ms.

`TestSealedHomesDoNotShowHowManySourcesTheyHave` compares a home with no source and one with three, name by name.

On a real full disk, the first version refused writes with 56 MiB free, because a step was 64. Nor did evicting content free any blocks. It now takes small steps there, and zeroing frees blocks.

What still shows is the total, in steps, once it passes about 25 MB, and how many sectors differ between two copies of the disk. Hiding the first takes a file as large as anyone might need.
Hiding the second takes rewriting all of it all the time. Nor is a pause hidden that is longer than the 300 ms, as dozens of aliases or a slow disk can cause.

## Closing one, and moving an old space

An entry in the person's list would have been the simple way to close an alias. But a stolen device can write the list, and could
then make the others forget a space that it went on using. So an alias closes when its own space has been deleted, which each device learns from the hosts.

A space from before aliases could have been handed to an alias as its new owner. Its hosts would then have seen both keys in one graph.
So the source is invited to a new space, and the link travels through the old one. Neither loser was built.

## Asking before the hosts are chosen

A model tester saw that the warning about shared hosts came after the space was on them. The choice is now checked between finding the hosts and signing the first record, and a refusal destroys the alias.

Two choices ask. One is a host that holds the reporter's other spaces. The other leaves out only such hosts: with six peers and a newsroom on three, the three that a source's space avoids are the newsroom's.
No placement hides that in a small network. Picking at random would put the space on a newsroom's host 19 times in 20, which is worse.

A script is not held up by a peer that has merely seen the everyday key. In a small network that is every peer, so each script would break, and then pass `--yes`, which also accepts the two worse choices. It gets a note. The app and a terminal ask.

## Peers that the key has yet to reach

A test among nine peers failed now and then, and was first moved to thirteen. That hid a leak: the note counted only peers that had seen the everyday key already.
A model's script invited a source among nine peers, and then froze those that knew the reporter. For six reporters of six, a host of the source's space ended up with the key, and none had been told.

| Option | Outcome |
|---|---|
| Count her three homes and her pool too | Five of six were told. But a device tries twelve peers as homes, one more each 400 ms, so the sixth was only lucky |
| Count all twelve, and prefer hosts beyond them | Chosen. With twelve peers or fewer she is always asked. With a few more, her sources tend to share the same hosts |
| Prefer those peers as the link's seeds too | Dropped. Among sixteen peers a link would name the space's hosts |
| Never try a source's host as a home | Not built. Those who write to her cannot know which peers she skips |

The question is asked once. Peers that leave change whom her key goes to, and a spare can become a host. [The status then says so](bugs/alias-kept-apart-only-at-the-start.md).

## A name is not a reason to reuse a space

Inviting under a name that had an unused link made a new link to the old space, which was meant for a lost link. A second source then read what had been left for the first.
Reusing only empty spaces would have been a guess too, since another device may have written there. Replacing a link is now a request of its own, which says what the new holder will read.

## Whom a device calls openly

A device that cannot tell whether a community peer is [guarded](../docs/reporters/sources.md) calls it through another, or through any bridge but that peer's own. The carrier sees its address and not its key, and the peer sees the key and not the address. A carrier reaches only its directory, and takes 32 calls to one peer at a time.

| Device | Calls openly |
|---|---|
| A computer | Peers that have seen the person's address before. Any unguarded one, if it is the person's only computer or a home peer is giving it the others' lists |
| A phone or a `--space` device | The four peers that its link names, and the hosts that its spaces then had, if those had seen the person's address or were outside the directory. None of those is guarded |
| Any with a proxy, or of an identity that began on a phone | All |
