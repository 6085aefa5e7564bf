# Catching up in order of need, and light devices

An item used to travel and be stored only with its blobs. A device that joined 30 MB at 5 Mbit/s and 100 ms could list nothing for 50 s, and a
space that did not fit could not be used. A host also named, sorted and queued a whole backlog under its one lock.

## What goes first

| Option | For | Against |
|---|---|---|
| **Every item first, without its blobs** | Comparing, heads, support and writing work unchanged. One new state | The listing grows with history and with chunks: 0.7% of the bytes. Items are sent twice |
| Only each document's heads, under a checkpoint | The listing follows the number of documents | Needs versions whose parents are absent, in support, receipts and merging. Not built |
| Ask a host for one path | Nothing to transfer first | A host must not know paths |

The host sends the blobs unasked after the listing, because waiting to be asked costs a round trip. Asking is still needed after a restart, a
failover and on a light device. Blobs that come later are an entry of their own in the store, so nothing is written twice, and dropping them is one erasure.

One run each on a shared 32-core machine, with 500 KB files, at 5 Mbit/s and 100 ms:

| Space | Released: listed | Now: listed | A small document, after that |
|---|---|---|---|
| 30 MB | 50.5 s | 1.0 s | Under 0.1 s |
| 100 MB | | 1.7 s | Under 0.1 s |
| 300 MB | 497 s (an earlier run) | 3.5 s, where 3 was the aim | Under 0.1 s |

Small documents come with the listing. A 220 MB cold sync over loopback took about 0.31 s before and 0.37 s after, in three alternate runs, and
0.43 and 0.53 s in four on a busier machine. The listing is a phase in which no blob moves. Reading each whole item to check its checksum made that worse,
so a host now reads the item alone, and a device asks for the whole if the signature is bad. Larger pages and parallel reads made no difference above the noise.

## Not holding the lock

A comparison now names at most 16,384 items, and reports longer runs by their ends. The host then goes through the scope a page at a time.

| Small versions | Worst save in another space, released | Now | First document, released | Now |
|---|---|---|---|---|
| 100,000 | 0.06 s | 0.01 s | 5 s | 5 s |
| 1,000,000 | 1.50 s (load 101) | 0.01 s (load 13) | 60 s | 40 s |

A later run at a million, on a machine at load 10, took 66 s to the first document, and one at load 35 to 80 missed the 100 s limit. So no gain is shown there.

The first document still waits for every version's item. After a writer is cut, support is still recounted over the whole scope under the lock.

Fetching by hash alone uses an index that is made at the first such request. Keeping it always would cost memory for every blob, for a rare command.

## What a light device may drop

| Option | Why not |
|---|---|
| Give no receipts | A device that gets a budget later has given some. Hand-overs in a space with one host need them |
| Drop whatever a host has | With one host, the author's copy is one of the two that make a write saved |
| Drop only what two hosts confirm | A space with one host would not fit at all |
| **Both: borrowed blobs at once, others when two hosts confirm** | Chosen. A mark, synced before a receipt, ends the borrowing |

Dropping inline blobs moves the item to the end of the log. Marks about it would then be read before it, so the copy names its old place and is read back there.

Two things went wrong. Versions were announced as readable while their parts were still to come, which a run on 70 machines showed as 61 failed reads.
And `join` waited for "in sync", which had come to mean all the blobs.

One case is left. If a write was never saved, and its only host loses its disk before passing it on, a device that had it bare keeps a version that nobody
can read. Edits on top of it stay unsaved, as on top of a version that is damaged everywhere.
That device cannot tell this from an author who is only offline, and will send the content again. To drop the version would be to go back to an older text on a guess. To list only saved versions would not help, since a lone host can lose those too.
