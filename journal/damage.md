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
