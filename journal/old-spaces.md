# Costs that grew with a space's past

Each was found by measuring at one size and at ten times it. All figures are single runs on three cores of a virtual machine whose load average was about 35.

| What | Before | After | The change that gave it |
|---|---|---|---|
| An editor's save at 50,000 versions | 156 ms | 2 ms, as at 500 | Reading history from its newest end |
| Two people typing by turns, 100 saves | All kept | 2 kept | Following who typed each byte |
| A first read after 2,000 removals among 90 readers, at 5 Mbit/s and 100 ms | 37.7 s, 22.7 MB | 3.0 s, 1.3 MB | Naming the epochs in use |
| Deleting 400,000 versions: a host's time, its memory, the worst save in another space | 98 s, 417 MB, 3 s | 34 s, 133 MB, 0.03 s | Giving up the archive whole |
| Importing 300,000 records, and the slowest `status` meanwhile | Stopped after 60 s, 9 s | 12 s, 0.16 s | Waiting only for the latest cut |
| A grant and a removal of someone who has had 3,000 | 64 ms | 16 ms, and 7 at first | Seeking no renewal of a dead grant (half of the time before), describing only live ones, and reading only the last page of times |

`go run ./cmd/harborline-bench --parts growth` times some thirty operations at two ages.

## The editor

Every request built the shape of the whole history, and sets of ancestors as long as it. A cache of that shape would have needed to hear of each erasure, and
would cost memory for every open story. `ancestry` reads pages from the newest end, and each walk stops once all that is left is known to both sides. Only that was built.

Opening a story looks for undecided conflicts, and with no base nothing is known. That search now also ends after 16,384 versions, which takes 0.2 s.

## Thinning what several people typed

A save could go only if its author's next save built directly on it, which is never so when people take turns.

| Option | Why not, or why |
|---|---|
| Any later save of the same author will do | A colleague blanks the story, the author's editor saves the next keystroke on top, and the text is thinned |
| Keep a save if the next one removes anything | Everyone's corrections of their own slips would keep saves |
| Believe the editor's mark that a save revises | It is the claim of whoever did the damage |
| **Follow who typed each byte** | Chosen, and the only one built |

A save goes if each of its bytes is in a version that stays, or was taken out by the person who typed it. The trap is the second sweep. Once the colleague's save is gone,
the removal looks like the author's own. So across a gap both who typed and who removed count as unknown.

It needs the plaintext, and hosts take only an admin's word for versions that colleagues have built on. So writers who type together with no admin's device online are thinned only when one comes.
It does not stop a colleague from burying text among insertions, which loses no byte.

## Old keys

The guess was that records were the cost. They are 1.2 MB. The rest is 2,000 epochs with 91 envelopes each, and the notes that date each change of access.

| Option | Why not, or why |
|---|---|
| Make an epoch only when something is written | The note that dates a removal is such a write |
| Keep envelopes out of epochs | 90 more signed items for each removal, on the main path, and the notes remain |
| Send only the links between epochs, about 100 bytes each | Needs no granter, and suits any number of documents. But a host cannot tell which notes are current |
| Guess from which envelopes a device has | An answer to a request for keys looks the same, and ranks shrink with thinning |
| **The granter names the epochs in use, in the newcomer's envelope** | Chosen, and the only one built |

An epoch no longer waits for those that it seals. The old ones come newest first. Oldest first, each would be locked until the last, and a locked epoch holds up reads.

The floor at 5 Mbit/s is the records' 1.9 s and the round trips. Compressing records might halve that, and was not tried.
A newcomer to a scope whose documents are spread over many epochs still takes every epoch first. Links alone would help it.

A device that returns has no granter. The host cannot choose for it, since it cannot tell a current note, such as a limit on history, from one that dates a removal.
Naming the epochs in use in every epoch would add up to 8 KB to each, and a survey of the documents to each removal. So an admin does it for one epoch in 32, in an envelope to itself, which needed no new format.
A device that missed 2,000 removals read in 3.1 s after 1.3 MB. One that got no such help took 25 s and 15 MB.

## Deleting a space

The order recalled every version, only to destroy it, and each recall rewrote blocks of the digest all over the archive. A lost scope already gave up its part of the archive in
one step and purged it in order, so an order for a whole scope now does the same.

At a million versions that still took over 120 s. Removing a record's fingerprints rewrites a random page for each. There are only 65,536 such pages, so a scope with more records now sweeps each page once.
Purging 327,680 records went from 35.7 s to 2.9, and deleting a million versions took 31 s and 120 MB.

Archived thinnings outlived the order and shared the scope's part of the archive, so a scope that had any still recalled every version.

| Option | Why not, or why |
|---|---|
| Recall the thinnings instead | About 430 bytes for each thinned save, and again at each start |
| Recall and destroy a page at a time | Flat in memory, but as slow as before |
| Purge the archive by kind | The digest's blocks would have to be rebuilt while changes are under way |
| **Destroy the thinnings too** | Chosen, and the only one built. It is tested in the simulation, and was not timed at size |

A report goes if it names no other order that is held. So one that comes before its order is dropped, and fetched again afterwards. In 150 random schedules with such an order, one destroyed a report and took it back.

## The first start

A start with no archive read every version into memory, since support needs the graph, which is read last. But any old archive is a right one: the end of a start already recalls what later cuts and erasures have unsettled.
So a start now archives as it reads, whenever it is 32 batches behind, taking every author for live. Reading the graph first was not built. It would also have meant carrying out erasures in the middle of a start.

| Versions that 0.2.0 stored | Most memory before | Now | Until it serves |
|---|---|---|---|
| 2 million | 1.2 GB | 301 MB | 77 s |
| 10 million | 5 GB | 396 MB | 748 s, against 60 |

The figures for before are from earlier runs. The price is the wait, since the archive used to be built while the peer served. The rise from 2 to 10 million is probably the store's 24 bytes an entry while it rewrites its indexes.
The simulation played about 1,000 schedules with a start that archives after a single batch, and with every fourth start losing its archive. None failed.

## Many records

At 300,000 records a newcomer took 105 s, of which verifying is under 20. Records counted as questions, which get a quarter of a core. Exempting connections that the newcomer had dialled changed nothing,
since the host or the granter dials it. Exempting any message that adds records gave 16 s.

Writing the access log as it is worked out took the peer from 1,199 MB to 647, and the command from about 700 to 85. The rest is a second graph, replayed in order of time.
Dropping a copy of each record during an import gained nothing: 315 MB of its 434 is the graph itself.

## Still growing

- Erasing or thinning a version no longer opens its ancestors, but lists the history several times: about 1 s at 50,000 versions.
- Finding a version by the start of its ID lists the history, to refuse one that is ambiguous: 0.2 s at 50,000.
- A grant or a removal still goes through that one person's earlier grants.
- A start reads every record, key and note: 0.3 s after 1,000 removals.
- Every peer holds every record in memory, and a newcomer takes them all first.

The last needs checkpoints, and so a new rule set. A checkpoint would list the live grants, devices, groups, owners and hosts as of some heads, and count only with the votes of most of the hosts and
an owner's signature, so that no one member can change an answer. Records that do not descend from it would be late, and judged as late cuts are. Old items cite old heads and revoked grants,
so a newcomer would have to take the checkpoint's word for who wrote the current versions, until the earlier records have followed.
