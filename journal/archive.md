# The index on disk

## The problem

Every peer kept an entry in memory for every version, and read every entry's meta at each start. With 10 million versions, 0.2.0 took 67 s to start and 3.9 GB.
The targets are 1 s, 256 MB on a host and 64 MB on a device, with no slower write and no larger idle device.

All figures are single runs on one 32-core virtual machine that other work shared, at a load average of 50 to 150. Times on a quiet machine should be shorter.

## What goes to disk

| Option | Why not |
|---|---|
| The whole index, behind a cache | Support, erasure and hand-over follow pointers between entries under one lock. Each would have to learn to wait for a read, and a live write would touch the file |
| A checkpoint of all the node's state | Every new piece of state would need an encoding, and a checkpoint costs as much as there are documents |
| **Only versions behind a head** | Chosen |

The first two were reasoned about, not built. With the third, the file has no state of its own to get wrong: it is a set of items, and a bit for each entry of the log that a start
may pass over. Everything else is replayed as it always was. Code that needs all of a document recalls it, and then runs unchanged.

The price is that documents stay in memory, at about 1.1 KB each.

## Thinned documents

At first a document stayed wholly in memory once it had been thinned or erased from, with a ghost for each version that went. Typed stories are such documents.
A device with a million thinned saves took 3.1 s to start and 430 MB, and with 7.7 million 26 s and 3 GB.

| Option | Why not, or why |
|---|---|
| Archive the document whole while nothing happens to it | Each thinning would recall its whole history, every five minutes of typing |
| Keep only a shortcut past each run of ghosts | Doubt depends on which ghost an order spared. A wrong doubt on one host withholds receipts for good |
| Keep the orders in memory, and only their ghosts on disk | By arithmetic 1.5 KB an order with its reports, so 30 MB for 10 million saves |
| **Archive spent orders, and find them by any target** | Chosen |

Only the last was built. The code that places versions and judges doubt runs unchanged, and reads an order back when it meets one of its ghosts.
So that a start reads none, the places of the versions in memory are kept with the orders.

A document's records form a stack, in the order that they were archived, which puts everything above what it builds on. An erasure pops it down to its first target,
256 records at a time, and stays proposed until that is done. Popping by depth was dropped: a late branch can use the blobs of a deeper version.

With 7.7 million saves thinned 500 at a time, a host starts in 0.4 to 0.5 s and a device in 0.55 to 0.7 s, and they idle at 43 and 44 to 50 MB. The costs:

- The archive takes 65 to 80 bytes for each thinned save, on top of the log's 34. Its free pages are overwritten after an erasure that a person asked for, and no longer after each thinning.
- A newcomer looks up each target. A device takes a million in 16 to 23 s, against 5 s and 327 MB when nothing held it back. A host took 7.7 million in 16 minutes, within 151 MB.
- After a start or a cut, a host or an admin looks at who reported each archived order. For 15,000 orders that took 3 to 6 s of CPU, in pages.

The run stopped at 7.7 million because one device may store only 256 MiB of erasures in a space.

## A device's memory

| | Before | After |
|---|---|---|
| Fetching a million versions | 171 to 195 MB | 116 MB |
| After a start | 78 to 80 MB at 10 million versions | 48 MB at a million, and 56 MB with 7.7 million thinned |
| Listing 10,000 versions | 98 MB | 69 to 73 MB |

Four things made up the peak. History came faster than it was archived. A segment's index was built and then copied. A commit of the archive mapped the neighbours of every page that it changed.
And 24 MB of garbage was allowed at any pace. A device now allows what it allocates in 80 ms. With 20 ms a cold sync of 220 MB took 17% longer in four alternating runs, and with 80 ms no longer.
The 116 MB was measured with 20 ms. The target of 64 MB is missed while fetching: the program is 30 MB, and about 30 MB is live during a batch.

## Which library

`go -C experiments run ./archivepebble -engine pages|bbolt|pebble` indexes a million versions in batches of 8,192, and then looks up 20,000 at random.
Only the first column encrypts, and only it sums the digest's blocks. Pebble 2.1.7 had no write-ahead log, a Bloom filter and otherwise its defaults.

| | Pages in bbolt | A key for each fact, bbolt | A key for each fact, Pebble |
|---|---|---|---|
| Adding a version, µs | 53 | 58 | 12 |
| Finding one that is held / is not, µs | 118 / 61 | 6 / 2 | 297 / 201 |
| On disk, MB | 220 | 615 | 200 |
| Written, MB | 1,393 | 5,009 | 768 |
| Peak memory, MB | 145 | 834 | 84 |
| An idle device with no history, MB (two runs) | 33.3; 33.7 | | 6.1 more |
| The program, MB | 0.9 more | | 14 more |

Without any of them that device took 32.7 and 32.8 MB. The rise is in the mapped program, and anonymous memory is the same. Pebble's cost was measured by linking it and opening nothing.

Pebble is the better engine for writing, by four times. It lost because every device and every command would pay for linking it, though most never archive anything.
By its documentation and source it also compacts on goroutines of its own, which the simulation cannot replay, and treats some write errors as fatal. Neither was tried.

Plain bbolt finds things fastest, because it leaves its whole file mapped, which is the 834 MB. It rewrites a page for each random key. So the product packs records into pages, gathers new hashes
in 256 recent pages, and unmaps the file as it goes. Unmapping is most of what a look-up costs.

## What went wrong

- **bbolt has no checksums.** Encrypting the values was meant to catch damage. A test that flipped bits found 23 of 150 trials in which a damaged key made a page look absent, which was a wrong answer. Hence the presence table.
- **A backlog came partly twice**, 16% more bytes. A second comparison is checked against what is queued only for its first page, and a page of the archive was shorter than the queue.
- **Each batch looked at every version of its documents**, which held the lock for up to 244 ms during a migration. It is now about 60 ms at worst with 1,000 documents, and 130 with 50,000.
- **Retention read all of history.** A minute after each start, a writer's device opened every version to look for typing. That had been hidden by the cost of starting. It now reads what is new,
  and goes back while it finds typing. After a restart, typing that lies behind 32 or more other versions is not thinned.
- **A start with 50,000 documents took 4 s**, for two look-ups each. Reading the archived parents in one pass, and knowing that a child of such a parent cannot be archived, made opening the node 0.5 s.
- The guess that an idle device would cost nothing was wrong by 0.7 MB.

## Left undone

- A rebuild keeps the peer from serving until it is nearly done. See [old spaces](old-spaces.md#the-first-start).
- What an erasure recalls is all in memory until it is done. For an old version that is most of its document.
- A document is recalled at once, under the lock, if an erasure in it lapses or a light device hands it over. Nothing more of it is archived while it has an erasure that was refused or only links.
- The first fetch by hash alone in a scope still reads the items that are in memory, once and outside the lock.
- Reading all of a long history is slower, since each version is looked up on disk.

## Against 0.2.0

On the same stores of 1,000 documents, a host of 0.2.0 with a million versions started in 5.7 and 6.4 s, and idled at 358 and 357 MB. With 10 million it took 67 s and 3,919 MB.
The 6.4 s and the 67 s include rewriting the segments' indexes in its own format.
[Another entry](earlier-figures.md#long-histories) has the method, and the figures with the archive at 10 million.

With the archive and a million versions, a host started in 0.35 s and idled at 39 MB, and a device in 0.26 s at 51 MB. Without one, that start took 11 s, and making it 75 s at a peak of 585 MB.
Each document adds about 1.1 KB of live memory and 10 µs of starting. Listing a history of 10,000 versions took a device 1.8 to 4 s and 98 MB.
In the first 40 s of a device's catch-up with 10 million versions, the host stayed under 100 MB, and saves in another space took 10 ms at p99 against 4 before. The rest of that catch-up was not run.

## What is in memory, and when

So is what remains of thinned saves. An erasure brings back to memory what came after its first target, until it is done.
Deleting a space or a group brings back nothing.

The archive is a [bbolt](https://github.com/etcd-io/bbolt) file in the store's directory, `archive.db` or `archive-sealed.db`, and takes about 200 bytes for each version and 80 for each thinned save.
It is only a cache of the log. If it is missing, damaged or newer than the log, the peer builds it again. With more than about 260,000 old versions, or 130,000 on a device, it does so as it starts, and [serves nothing until then](earlier-figures.md#long-histories).
A start that is interrupted keeps what it has built. A device's own versions are archived only once it knows that every host has them, so they may all be in memory during such a start, and stay there in a space with no hosts.
