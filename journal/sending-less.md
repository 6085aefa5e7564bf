# Sending less, and what sizes tell a host

## The problem

Text travelled at 103% to 106% of its size, and each change of one word in 30 KB sent its whole chunk again: medians of 7 to 18 KB.
The aims were under half, and under 2 KB. The first is met. The second is met for the first few edits of most texts, and not after that: see [Fine cuts](#fine-cuts).

## What sizes tell

Secret cuts make each blob's size meaningless, but a host can add them up. Padding each chunk averages out, so the sum gave the length
of a large file far more closely than one padding step. Compression adds two things: how compressible a file is, and a way to test guesses.

`go -C experiments run ./blobsizes TEXT DIR...` plays a host that has a copy of a file. It writes the file 20 times itself, and accepts any
upload whose sum and number of blobs are within what it saw. That finds the true upload 82% to 100% of the time. The table gives the median number of
other uploads that it must also accept, and how often the true one is alone. The first five rows are among 62,064 distinct files of a Debian
machine (its shared data, Go and LibreOffice). The last is among 300 files of random bytes and random lengths, standing for photos.

| Known file | Files of that size | Each chunk padded, as before | and compressed | **Compressed, the sum padded** |
|---|---|---|---|---|
| Under 3 KiB | 44,209 | 1,439; 0% | 1,734; 0% | 1,844; 0% |
| 3 to 32 KiB | 14,024 | 255; 0% | 1,139; 0% | 1,537; 0% |
| 32 to 256 KiB | 3,332 | 42; 0% | 145; 0% | 204; 0% |
| 256 KiB to 2 MiB | 452 | 2; 14% | 4; 21% | 7; 16% |
| 2 to 16 MiB | 47 | 0; 68% | 0; 65% | 0; 61% |
| 2.2 to 6 MB of noise | 300 | 1; 27% | 1; 27% | 7; 0% |

I expected compression to make files easier to recognise. For small ones it did the opposite: where the secret cuts fall changes the compressed
size. I also expected padding the sum to hide large files. It does only where there is a crowd, as with photos. A large file that is the only one of
its class stays recognisable, and padding of a few percent cannot change that. A host that uses each blob's size, or timing, may do better than this one.

Padding the sum took the place of padding each chunk, so data that does not compress costs what it did: 103.4% against 103.2% for 20 MB, and 105% for 30 KB.

### Planted text

Someone who can have their text saved beside a secret, and sees the sizes, learns whether the two match. The experiment gives them the rest of the text,
the best alignment, and a fresh write of 1.7 KB for each try. The table has the saves of each guess that tell right from wrong, 19 times in 20.

| Random padding of a compressed chunk | A whole name | The next digit of a number |
|---|---|---|
| 0 to 63 bytes | 8 | 86 |
| **0 to 127 bytes** | 30 and 32, in two runs | 2,400 and 13,000 |

This slows the attack and does not end it. So the writes that repeat most are not compressed at all: chunks that an application cuts, and the small chunk around an edit.

## Small edits

| Option | New text | First edit | Next edit there | Why not |
|---|---|---|---|---|
| A difference from the last version | As chosen | 251 bytes | The same | It opens only with the text that it changes |
| Chunks of 1.2 KB from the start | 57% | 683 bytes | The same | Over half before any padding, with nine times the blobs |
| Chunks of 2.4 KB from the start | 49% | 1,169 bytes | The same | Over half once padded, and the edit passes 2 KB with its item and references |
| **Cut around each edit** | 38% | 4.2 KB | About 0.3 KB | Chosen first, and still used for long texts and the editor |

These count chunks only, on Newton's *Opticks*. The item, the manifest and TLS add about 0.9 KB or more.

The difference is the only option that meets both aims, and it lost. When a reporter changes a name to "a source", the new version needs the key of the
chunk that has the name. A newcomer without history would get that key, and erasing the old version could not destroy that chunk. To be safe, every
such grant and erasure would first have to store each dependent chunk again whole, including those of writers who are offline, and a granter may have no right
to write. A shared dictionary has the same fault. So has a compressed stream with a key for each stretch: later copies point into the stretch that was cut, and spell it out.

If differences are wanted after all, let one name its base *version* rather than hold the base's key, so that a mistake refuses instead of leaking. Grants and
erasures then need a way to supply a whole chunk that stands in for a difference.

Cutting around edits leaves a text in many small chunks, and their references soon cost more than the edit. Such a text gets narrow pages. A device that lacks its blobs
fetches them a level at a time, in a few round trips.

## The compressor

From klauspost/compress, on *Tom Sawyer* in chunks of 11 KB, on one core of a busy machine, with a loop that was not kept:

| | Size | MB/s |
|---|---|---|
| Zstandard, default | 47.3% | 139 |
| Zstandard, best | 46.1% | 15 |
| DEFLATE 6 | 46.5% | 96 |
| **DEFLATE 7** | 45.6% | 54 |

Chunks are too short for Zstandard's strengths. Counting the distinct values among 256 bytes keeps noise away from the compressor. The price of compression is
that text is written at about 130 MB/s on four cores, where noise is written at 400 to 600.

## Result

From `go -C experiments run ./sendless BINARY FILE...`, on one busy machine. Only *Tom Sawyer* was used to choose the compressor.

| New file | Before | After |
|---|---|---|
| *Opticks*: 2 KB, 30 KB, 547 KB | 129%, 105%, 104% | 78%, 42%, 39% |
| *Tom Sawyer*: 2 KB, 30 KB, 388 KB | 129%, 104%, 103% | 84%, 50.4%, 48% |
| 30 KB of the GPL, and of Vim's tutor in German, Russian and Japanese | 104% to 106% | 42%, 38%, 33%, 35% |
| 9 MB of Go's API lists | 103% | 14% |

| One word in 30 KB: median KB, before and after | `put` | Synced folder | Editor |
|---|---|---|---|
| The first edit, in 15 documents | 9.5, 3.9 | 15.0, 6.5 | 28.6, 16.4 |
| The next two, close by | 9.5, 1.2 | 14.6, 1.1 | 18.3, 1.2 |
| The 31st to 60th, anywhere in one document | 6.8, 3.1 | 15.1, 3.0 | 8.1, 2.8 |

The editor's saves go through its API, with random bytes in place of a Yjs update. Its first save holds its whole state, which is the text a second time.
Where the secret cuts fall moves the first and last rows by a factor of two between runs.

Importing 3,000 files of 11 KB, three times with each binary in turn: noise took 0.30 to 0.36 s before and 0.30 to 0.37 s after, and travelled at 108% both times.
Text took 0.28 to 0.31 s before and 0.33 to 0.41 s after, with twice the CPU time, and travelled at 46%.

## Fine cuts

The first edit of a text still sent 4 to 9 KB. Both ways out were weighed again.

**Differences** lost again, by reasoning. Whoever lacks the old version must be sent the chunk whole by someone who has it. That is every newcomer without history, and everyone after an erasure or a thinning.
So a difference only puts the bytes off, and puts them in the way of a grant, whose maker may have no right to write. If the base's key is only in the base's manifest, erasing it can lose a concurrent saved write.
If the difference holds that key, erasure no longer destroys keys, and two concurrent erasers can leave the words readable. A dictionary for each document tells that a word was once more common than it is.

**Small chunks** were too dear in two ways, and each could be mended. From `blobsizes`, with 95 bytes for each chunk and no padding or item:

| New text, in chunks of | *Opticks*, DEFLATE | Brotli 10 | *Tom Sawyer*, DEFLATE | Brotli 10 |
|---|---|---|---|---|
| 1.2 KB | 54% | 47% | 62% | 56% |
| 2.4 KB | 45% | 40% | 55% | 49% |
| 11 KB | 36% | 31% | 46% | 41% |

Brotli's dictionary is public, so it gives nothing away. Levels 5 and 9 gained at most 5 points over DEFLATE, and on most texts under 3. The other cost was the list of chunks, which each version repeats. Keys that halve from a seed
bring it to about 280 bytes after one edit, with no pages. Pieces inside one blob would save 2 points more, but an erasure would then leave their ciphertext.
Even so, hard prose cannot have both aims. It gets the finest cut that stays under half.

On the wire, by `sendless`, on twelve texts of 30 KB that had no part in choosing the constants (two are other passages of the same books, and three of the same collections). KB, median and most, on one busy machine:

| | New, before | after | First edit, before | after | 33rd to 62nd, before | after | Five in one save, before | after |
|---|---|---|---|---|---|---|---|---|
| Eight texts: manuals, licences, *Opticks*, Russian, Greek, French, Vietnamese | 35% to 47% | 39% to 49% | 4.1 to 8.8; 13.7 | **1.5 to 1.8; 1.85** | 2.6 to 3.1 | 2.4 to 2.6 | 9.7 to 13.6 | 3.9 to 5.9 |
| *Tom Sawyer*, Spanish sayings, Polish | 40% to 49% | 48% | 5.6 to 6.6; 14.6 | 2.3 to 2.6; 2.9 | 2.6 to 2.8 | 2.7 to 2.8 | 11.6 to 13.7 | 7.3 to 7.7 |
| German jokes | 50.4% | 48% | 7.2; 14.2 | 8.7; 8.7 | 2.9 | 2.7 | 13.7 | 14.5 |

Each edit in a new place adds a key and an item's ID to the list, so the aim is missed from about the fourth on. By arithmetic, two levels of pages would hold it at about 2.0 KB. They were not built.
An edit close to the last one now sends 1.5 to 1.8 KB where it sent 1.2, except in the editor, which still cuts around it.

The price is time. A new text of 30 KB takes 35 to 100 ms of one core, where it took under 1, and an edit 4 ms. Through the real binary, `put` of *Tom Sawyer* went from 47 to 100 and 121 ms. Reading takes 0.28 ms against 0.04.
So imports and moves keep the quick way. Data that does not compress, which is the main job's, is untouched: 3.5 ms of CPU for a `put`, before and after. A cold sync of 200 such texts and 200 other files took 0.3 s both ways.

Wrong guesses:

- The first cutter chose the number of chunks from the text alone. Among 11,268 files of Go's source, a known file of 3 to 32 KiB then looked like 140 others, down from 439, and one of 32 to 256 KiB like 7, down from 73.
  The number and the padding now vary at random, which gives 265 and 47. The share that is alone is as it was, 0% and 2% against 0% and 4%.
- A chunk was sought from the start of the text, so in a text that has a passage twice, an edited chunk was "found" in the other copy, and took its neighbours with it.

## How chunks are made today

Chunks are up to 32 KiB. FastCDC chooses the cuts from the content, so an edit changes only the chunks around it.
A chunk is compressed with DEFLATE, padded, and encrypted with AES-256-GCM under a random key. A blob's ID is the SHA-256 of its ciphertext.

A private text of 3 to 64 KiB is compressed with Brotli instead, and cut as finely as it can be while it still travels at under half its size. Imports, moves and the chunks that an edit replaces get DEFLATE, since Brotli is slow.
The keys of its chunks come from one seed, by HKDF. A manifest has a seed only if the version has every chunk that the seed opens.

The padding rounds each write's total size up by at most 64 bytes or 1/16, by the Padmé scheme. A private write of 256 KiB or more is rounded up by as much as a quarter.

Besides the path and the keys, a manifest holds the file's date and permissions, and whether the document is deleted.
If the version was typed in the web editor, it also holds the [Yjs](https://yjs.dev) update that led to it. The plain text is always the truth.
