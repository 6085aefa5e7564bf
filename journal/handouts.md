# The guard's record of downloads is a log

## The problem

The record was three JSON files, written whole, so it had to be capped at 8,192. One export of a leak pushed out every earlier download, and most of its own.
A review of every way that bytes leave found more of the kind: attachments and parts of archives, a folder's ZIP file, pictures of pages, a rescued draft, unsent work, all downloads once the store was lost, and a synced folder's files past 50,000 that had gone.

## The options

| Option | Outcome |
|---|---|
| Larger files | Not built. Each commit already cost two syncs and a pass over the whole record |
| Hash every document that the device holds, and record nothing | Not built. It would ask about files that never left, and could not know a part |
| Entries in the main store | Not built. That may be thrown away, and this cannot be fetched again |
| **A store of its own for each identity** | Chosen. An earlier entry dismissed a log as needing its own sealing and erasing. That was wrong: package `store` has both, and shares syncs |

Exporting 20,000 files of 1 KB on three cores, in turn, at a load of 25 to 45: 8.2, 7.6 and 8.8 s before, and 5.7, 4.2 and 3.8 s after. The peer's CPU time fell from 10 to 13 s to under 6.
The 19 s that were measured earlier were at a load of 140. `cp -r` takes 0.9 s. What is left is a request for each file, and writing each under a temporary name.

One log for a person was the first plan. But closing a source would have left holes in it and none in the main store, which shows in a sealed home. An alias's log is inside the aliases' file.

## What is forgotten

A hash confirms a guess, so it goes with an erasure, or when the scope is lost and no erasure would arrive. It used to go whenever the version could not be found, and now goes only on evidence.
A folder's archive belongs to no one document. It begins with random bytes instead, so its hash confirms nothing.

What another program takes out of a download never passed through the peer as a file, and counts as an edit. Knowing it would take parsing every mail and archive as it is read, and was not built.

A handout costs about 200 bytes of disk and 50 of memory, for good. The start reads them all.

## Damage

A model tester overwrote eight bytes of the log, and that download went to more readers with no question. The start had skipped the entry and logged a line.
A synced folder's index had the same fault: with its log cut short, a stale text was sent under a new name. The store reports a loss only to the one start that finds it, since the main store then fetches the entries again.

| Option | Outcome |
|---|---|
| Refuse to start | Not built. One bit would stop all reading |
| Store each entry twice | Not built. It makes the case rarer, and a file that is cut short loses both |
| Append an entry that says "lost" after opening | Not built. A crash in between forgets the loss, and that entry can be damaged too |
| **An empty file, made before the store's header stops showing the loss** | Chosen. While it is there, any file counts as from a scope that nobody else reads |

Only the user can end that, since nothing can show where the forgotten files are. A test flips each byte of a log, cuts it at each length and removes each file. Another tears unsynced writes, which must raise no alarm.
At first the header was not synced with each commit, so a power cut together with damage to the last entries looked like a torn write. That seemed a limit, and was not: these logs now sync it before they answer.
A lone commit took 0.53, 0.34 and 0.42 ms without that, and 1.18, 0.86 and 0.90 ms with it, in turn on a busy machine. Calling every torn tail a loss would cost nothing, but would raise false alarms. The main store is unchanged.

### A log that is missing or old

A directory cannot show its own loss, so `logs.json` lists those that have been made. A listed log that the store finds new, or a copy, has a loss. Earlier releases listed none, so their homes raise no alarm, even when copied.
Going by the main store's finding was not built: a backup may leave that out, and it may be wiped or put back alone with no download forgotten.
The record of downloads is now made at the first start, or a backup from before the first download would have nothing to show that it is a copy. A home that was only moved to another disk is asked about too.

### The other files of a home

| File | What damage did | Now |
|---|---|---|
| `settings.json`, with no passphrase | One bit in a name turned off `proxy`, `source` or `members_only` | An unknown name is refused. People edit the file, so it has no checksum, and a changed value cannot be told from an edit |
| The tables, such as `invitations.json` | One bit changed a name, a number or an ID | They end with a checksum, from their next write on |
| The search index, bundles, the aliases' file, any sealed file | They are authenticated, and have tests of damage | The same |
| Inbox marks and the mesh's other files | They have checksums, and are fetched again. A lost mark shows an entry as unread | The same |
| Pins | They are entries of the store. A lost one costs a download | The same |

The first two were shown by tests that flip each bit. The others were only read, and a second look found three faults, each shown by a test.

| File | What damage did | Now | Not built |
|---|---|---|---|
| A publication's intent | The half-made copy stayed public | The file's name has keyed hashes of its text and of each write, and a start tries them against the public documents. At first they all went in one name, so a document with 30 copies could not be published. Those that do not fit now go in the names of empty files, which are written before the intent and deleted after it | Refusing to start undoes nothing. Withdrawing all of the device's copies destroys on a guess |
| The list of expulsions | It counted as empty | The peer does not start | Waiting for gossip: the first to answer may be the expelled peer, and a signature that has not spread is nowhere else |
| A proxy's address in `settings.json` | One bit made it another machine's | A checksum covers the proxies and the phone app, from the file's next write on | One over the whole file would refuse every edit by hand |
