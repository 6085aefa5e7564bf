# Damage is unknown, and never absent

## The problem

Model testers flipped one bit at a time in stopped peers' stores. An owner who had lost an early record started with the records before it, took the space for one without hosts, and served a removed reader.
A member who had lost the first record listed two documents of five, and said "in sync". An offline edit whose parent was lost was never sent. A host whose reads all failed kept a device from a file that two others had.

Each had the same cause: what could not be read was left out, and the rest was trusted.

To find the other cases, `TestADamagedPeerAnswersAsItsSoundTwinOrNotAtAll` damages each kind of entry in turn, in its head and at two places in its body, on a host, an owner and a member.
It plays the same world without damage, and compares every answer: while the peer is cut off, while it catches up, and in the end. That is about 170 cases, and `-damage N` draws others.
On the old code every kind of record gave the owner wrong answers about access. It also showed that a damaged note looked like no note, and that a damaged envelope was never fetched again.

## A lost record

| Option | Outcome |
|---|---|
| Go on with the records before it, as an unproven copy | That was the fault. The shorter graph also decides whose word proves the copy, and it named the removed reader |
| Keep that graph, and forbid serving, signing, handing over and answering one by one | Not built. Every use of a graph would need the condition |
| **No graph until the record is back** | Chosen. A space without a graph already does none of those things, and already asks for records, since that is how one is joined |
| **Store each record twice** | Chosen as well. Otherwise one bad bit closes a space on a laptop that is offline, or destroys the only copy of an unsent removal |
| Give a record up once some peers have answered without it | Not built. With the hosts' appointments lost, the peer that answers may be the removed one. A person decides, with `verify --give-up-records` |

The lost record is known by name if another record cites it, or one of the latest items does. A cut is followed by a new key, which cites it.
Nothing names a last record that nothing has cited. That copy is only unproven, as before.

The second copy costs the record's size and 73 bytes. The two are usually neighbours on the disk, so they outlast a bad bit and often not a bad sector. The test therefore damages both.

## A lost item

Items that build on a lost one used to be dropped when they were fetched again, on the belief that all of them would be. That is false for an unsent one. They now enter the index when the lost one is back.

A host left a damaged item out of its digest, so a device that compared with it was "in sync" without the item. The host now says that it is catching up until the item is back.
If it finds damage twice in 20 s it also asks to be a primary only for want of another, as a host with a slow uplink does. Neither needed a new message.

Waiting for ever would let one note that is damaged everywhere stop a space. So the wait ends once the space has been current for 20 s.

An entry whose head is damaged leaves no trace but a count. Listings of every space then refuse until it has been current once. Refusing `get` too was considered, and would take every document from a reporter who is offline.
So if the lost entry was a document's latest version, `get` gives the one before, with its warning that it may be out of date.

## A full disk

The node took its observer's return for success, so it erased a lost scope whose export had failed, and sent a backlog whose warning had not been written. Both are now duties, which are tried again until they work.
A version that can never be read does not hold up the erasure: the one before it is exported.

**A wrong guess.** Holding the head of each queue seemed enough. The new test then failed in 28 runs of 40, because a write takes a batch, and held versions rode behind a note.

## What happens to each damaged or restored thing

| Entry | Holds |
|---|---|
| `logs.json` | Which of those two should be there, so that one that is missing or restored is noticed |
| `files.json` | Which `.json` files should be there. `status` and `verify` name one that is missing or has been put back, until `verify --accept-loss` |

`settings.json` may be edited, so its form and its names are checked, and most values are not. Its `checksum` covers the addresses of proxies and of the phone app: delete that line if you edit one.

A `.json` file that is put back to an older state is noticed at the next start. Each has the number of its last write, and `store/tally` has the highest numbers so far. The peer goes on from the older file, with care:

| File | Once it has been put back |
|---|---|
| `invitations.json` | Open invitations are paused until you keep them |
| `unreleased.json` | Publications that waited for the hosts are given up |
| `folders.json` | A directory that has gone is not deleted unasked, and new files are checked against what has been erased or moved |
| `settings.json` | The latest proxies and `members_only` stay on. If you keep a copy of the file to install again, delete its `write` line |

A file without its checksum line counts as edited, and is taken as it is. `card.json` has no number: it is signed, and home peers bring it up to date.

The passphrase cannot be removed while a `.json` file, unsent mail, the list of members or unsaved work is damaged, since its key would go. Restore the file from a backup, or move it out of the home.

- If no peer in reach has a lost version, a writer's device links the later ones to those that it had stored before them, once it has been in sync for 20 s.
  An edit that was made at the same time as the lost one, and that nobody had merged yet, then becomes a conflict copy, and what it took out of a text stays out.
- If a device has only listed a document's latest version, and the hosts lose it, the device keeps to it. Reading it is refused until a peer brings it back, or you replace or delete the document there.

If a sector of a log cannot be read at all, and the start needs it, the peer reads all its logs through. It writes zeros over each such sector, so that the disk replaces it, and starts.
More than 64 of them, or half of all, mean a disk that is failing or out of reach. The peer then changes nothing, and does not start.

| What is damaged | Until it is back |
|---|---|
| One copy of an access record | Nothing changes. Each record is stored twice, and a start or `verify` replaces the bad copy. The copies share no 4 KiB sector on the device that signed the record, nor those of a removal on a host |
| Both copies | The space is closed: the peer answers, serves and signs nothing in it. If no other record and no item names the lost record, the space only has to catch up, as after a restore |
| A key | Its documents count as locked |
| A version, its content or a note | Answers and writes that need it are refused, and a listing marks it `damaged`. Nothing says what a damaged note was about, so that goes for all that need any note of its space or group. Texts can still be read. No earlier text is read, copied or published in its place. A download waits up to 10 s. A host tells devices that it is catching up, and they leave one whose reads keep failing |
| The start of an entry, so that nothing says what it was | Whatever needs a document's current text refuses in each space until that space has been in sync. `log` and `get --version` still work, and so does `get` after `verify --accept-loss`. Edits that build on the entry wait, and are sent once it is back |

## Reads that are watched

Each request runs under `vault.WatchRequest`. Each round of settling, moves, shares and trails, and each pass of a synced folder, runs under `vault.WatchReads`.
If a read fails for a moment, or meets a damaged version or note, the request or round writes no further version, and a question about a space is refused. Damage stops a request only in its own space.
