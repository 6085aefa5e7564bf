# Trying to refute the limits

A fault counts as a limit of the design only if no design prevents it, and someone who did not write that argument has failed to refute it.
Models that wrote none of the arguments tried these, by reading. Only the case of the editor's tab was run.

## Those that stood

| The limit | What was tried against it | Why that fails |
|---|---|---|
| A Word file or PDF keeps one of two names that were redacted apart | Show neither file until a writer chooses | Its present readers had both names, so that protects nothing. New readers already get neither |
| A lone host, or all at once, serves a removed reader after a snapshot of the running machine | Take every jump of the clock, or loss of all connections, for a reboot | A snapshot puts the clock back too, and the only peer that need call is the removed reader. A lost connection is an ordinary day |
| Abandoned hosts serve a removed reader while nobody who knows reaches them | A lease from the owners | Every space would stop while its owners are offline |
| A host that lost power waits while another is gone | Go on if only devices that have just been online are served | The removed reader may be one of them. [The three steps](waits-for-a-person.md#why-no-rule-ends-these-waits) hold |
| A saved write is disputed if its only saver was removed or replaced too | Ask the author's other devices | They are the removed person's as well |
| A removed writer with a changed program disputes each document once | Never believe an author's own word | After a crash that word can be all that shows a save, and a saved write would then be set aside without a dispute |
| A removed writer's late words count if a colleague pastes them | Compare new text with what was set aside | That is a guess from words, and a writer may mean to keep them |
| A new share lets in again someone whose earlier share was ended unheard | Let the ending cover grants that it had not seen | Removing the person does that already. Ending one grant must leave another admin's alone |
| A rolled-back lone host votes twice if nobody kept its first vote | Have readers keep the vote | It never left the host, or left only to a disk that is gone |
| `drain` says "safe", or a table that was put back goes unnoticed, after a snapshot of the whole disk | Keep a counter on other peers | That helps only once they are in reach, and a peer that knows of no space has nobody to ask |
| A device that has reached no other peer uses an expelled one as its bridge | Have the bridge show that it is in good standing | It can show an old proof, unless proofs expire, and then a device with a wrong clock has no way in |
| The access log shows an ID for someone who never gave a name | Store the granter's name for that person in the space | That is her private name for a contact, who may be a source |
| An edit that leaves in a bundle, or to disconnected colleagues, reaches the readers of a moved story's old place | Keep the move pending until every writer's device has heard of it. Or hold each edit until a host has answered | The first changes only what the mover is told, and the edit is sent all the same. The second saves nothing while the hosts are down |
| Without hosts, a saved write is disputed if no meetings order it against its author's removal | Date the removal from when the last remaining writer hears of it. Or take signed time from a home peer, or a counter from a security chip | The first lets a removed writer's edits count for as long as a colleague is away. Devices that are cut off reach no such peer, and a chip does not count while the machine is off |
| After lost hosts were replaced, a removal that crossed its signer's own stays in force | Ask every member's device, as a space without hosts does | The lost hosts may have confirmed it to the signer alone, so no member's answer shows that it was late |
| An erasure is lost with its signer and all the hosts | Have hosts pass it to other community peers, or wait for a colleague's device | Those peers are then more hosts, and can go too. Waiting changes the word, and the text comes back all the same |
| A light device lists a version that nobody can read | List only what a host has synced. Or fetch each version until two hosts have it | A synced disk can be lost too. With one host the device would hold everything, and be light no more |
| A merge asks about an ordinary word | Ask only about words that the writer marked as redacted | A synced file or a `put` has no marks, so a redaction and a rewording there have the same bytes |
| A copy keeps an offline colleague's redacted words until a device with both ends is online | Have hosts withhold the copy whenever an edit of its original arrives late | They cannot read, so they cannot tell a redaction from any other edit, and would have to be told which documents are copies. Each offline edit would then take a publication down |
| A kill during a move to or from a source's space leaves the document in both places | Let each identity store only its own step, and finish the move at the start if both steps are there | Either can be put back from a backup alone. Without a shared mark, which is the record that must not exist, an old step would end an original that has no copy |
| A redaction on a device that was rebooted offline can withdraw a publication | Ask an admin first, or trust the date if the clock is right on its return | The name is public while she is away. The clock may have been set back and put right again |

## Those that are choices

| The limit | The design that would prevent it | Why it is not taken |
|---|---|---|
| A lone host misses a rollback if that and a run elsewhere both fit into 15 s | No grace after a stop | Each restart, as for an upgrade, would stop the space until an owner is online |
| One of five hosts is gone and two reboot, so the space waits | Assume that only one disk is ever put back | It weakens the promise about restored hosts |

## Those that were refuted

These are known issues, but for [the lease of `none`](bugs/unheard-host-serves-by-old-lease.md). None of the other designs has been built, but for the showing half of the first: [devices no longer show those versions](hiding-what-a-repair-replaces.md), though they are still sent.

| The fault | Where the argument fails | The design that would fix it | Its cost |
|---|---|---|---|
| An edit that crossed a move stays in the old history. A copy's history keeps redacted words | Both arguments weigh only erasing. Keeping a version from those who have not read it destroys nothing | Whoever carries the edit or the redaction signs a note that withholds those versions. Honest peers then show and send them only to admins, who erase or release them | A new check at the gate. A writer can hide history until an admin looks |
| With no base, a redacted name stays until a writer answers | The two texts are the same, but a version can hold more than its text | Each run of words carries an ID from the version that typed it. A word with an ID that both sides inherited, and that one lacks, was deleted. That needs no base and no erased word, and a deletion stays deleted whatever its reason | IDs in each version, numbered so that they show no erased word's length. Versions of earlier releases have none |
| A member without history sees one of two names that were redacted at once | To merge takes the other side's change, and not its text | With the same IDs, a redaction also says which words went and what replaced them. The member applies that to the text they have | The same IDs |
| A newcomer has no text while a question is open | The reason covers the question, and not the rest of the story | Write newcomers a version without the passages that are asked about | One more version for each question |
| Without hosts, a removed admin's later removal stays in force | The two orders look alike only because two sides of a partition may each confirm | A removal by anyone but an owner is confirmed once most of the owners' devices have it, and an admin's removal likewise. Those devices then vote on the order, as hosts do | Such removals stay pending while owners are away, and a pending one can become void |
| An erasure is undone though an abandoned host returns with it | It offers only obeying and ignoring | Hide the document, destroy nothing, and ask an admin, as for a removal that may be late | A removed admin with a seized host can hide documents until that review |
| An offline retirement ends a space's first hosts | It considers only what the retiring device can do | The device that names first hosts signs nothing until most of its home peers have listed them, and the retiring device hears from most. With no home peers, naming them takes the recovery code | One round trip, once in a space's life |
| A removal is confirmed while a former host may serve under a lease of `none` | Only a person can know, so a person can be asked | The removal stays pending and names that host, until it answers or an owner gives it up. Devices are waited for in that way already | One question for each dead host, only in such a space |
| An erasure by release 0.6.0 misses a replacement that has moved | Not knowing what its signer knew is a reason to ask | Hold each such replacement for review, once | A needless question about those that the signer meant to keep |

## The fine print of some limits

| Limit | Value | Constant |
|---|---|---|
| Tokens for sources' spaces that a device fetches at a time | 16 | `blindtoken.Batch` |
| Devices on a card, and retirements. One more is refused, unless it retires a device that linked some of those. A card has 16 spare places of each kind, for devices that take the last place while apart | 64; 128 | `identity.MaxCardDevices`, `identity.MaxCardRetirements` |
| One device's erasures in a space, or one host's reports of them, that a peer takes whatever its quota. Further ones may exceed the quota by as much | 256 MiB | `history.maxOverheadBytes` |

| Limit | Value | Constant |
|---|---|---|
| New chunks that all commits hold at once. A file of over 2 MiB that the guard examines, or an import of records, has that room to itself | 64 MiB | `api.allWhole` |
| How long a request waits for either, before it fails with `unavailable`. A write that only waits for other peers holds neither. Lists, and stored files that the guard examines, have as much room again | 60 s | `api.memoryPatience` |
| A transfer that is paused while another request waits for its memory is ended after a sixth of this, and an upload then writes nothing. A file that the guard examines waits in an encrypted temporary file until it is whole | 60 s | `api.memoryPatience` |

| What happens | Why |
|---|---|
| A removed device keeps what it had, if it was away while every host was replaced by one outside the directory, or under 0.5.0 by a named one that it does not deal with | [It could be told only by showing a thief where the space went](detours.md) |
| An edit or a comment reaches the readers of a story's old place if it left its device before news of the move could arrive: in a bundle, to colleagues while no host was in reach, or in the same few seconds | [The device hears just what it would if there had been no move](own-work-first.md#what-no-design-prevents) |
| A copy keeps the words that an offline colleague had redacted, until a device that has both ends is online. For a publication that must be an admin's device, and for a source's space the maker's | [Hosts cannot read either](links-in-the-space.md) |
| A retired device stays in a source's space that it never told your home peers of. That takes a link from an earlier release, or one that you replaced before they had heard of the space | [Nothing ties that alias to you](bugs/retirement-misses-unlisted-space.md) |
| In a space without hosts, someone who is removed and let in again gets back the keys that were sealed to them as an owner, as the key's maker or by an earlier release, even with `--no-history` | [Their device may have the only copy of those signed epochs](stubs.md#what-no-design-removes) |
| Without hosts, a write that was saved just before its author's removal is disputed if no meetings among the remaining writers' devices can order the two. That takes reboots, or a long time apart both before and after | [A late edit on a clock that is wrong gives the same readings](what-stays-disputed.md) |
| With no passphrase, damage to `settings.json` can change a number, an ID or an address unnoticed. It cannot turn off `proxy`, `source` or `members_only` by one bit, or change a proxy that has its checksum | [An edit by hand leaves the same bytes](bugs/damage-that-leaves-no-trace.md) |
