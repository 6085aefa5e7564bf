# Manifests and chunking

## The problem

Changing a line of a 10 MB file must send under 100 KB, and a write of four chunks must be four blobs. Each chunk has a
random key, so its entry takes 43 bytes. A flat list is then 41 KB for each version of a 10 MB file, and 8 MB for
2 GB, which no item can hold.

## The shape of the list

Only the last of these was built. The others were ruled out by arithmetic.

| Option | An edit resends | Why not |
|---|---|---|
| A flat list | All of it | See above |
| Differences from the parent | The change | Reading a version means replaying its history |
| Pages of fixed length | Every page after an insertion | An insertion shifts all later entries |
| Pages that end where a chunk's key says so | About one page of each level | Chosen |

Up to 32 references stay in the version, so a short document has no pages. Measured over 1,000 edits of 80 bytes
in a 10 MB file: a median of 21 KB and at most 54 KB, for blobs, pages and manifest together.

## Where to cut

The first version used FastCDC as usually set up, with normalization, which keeps chunk sizes close together. One edit
in a run of 300 then sent 111 KB. Normalization makes each cut depend on the one before, so once a cut moves, the next
ones can take many chunks to fall back in step. Bytes of chunks resent, over 300,000 edits of 80 bytes in 32 MiB of random data:

| Least, normal and greatest size, KiB | Mean chunk | Median | 99.99th percentile | Most | Edits over 85 KB |
|---|---|---|---|---|---|
| 2, 8, 64 (the library's default) | 9,331 | 9,728 | 98,642 | 163,600 | 92 |
| 2, 10, 64 (the first version) | 10,852 | 11,648 | 138,602 | 215,007 | 231 |
| 3, none, 64 | 10,972 | 14,402 | 64,541 | 86,546 | 2 |
| **3, none, 32** | 10,803 | 14,101 | 61,271 | 80,457 | 0 |
| 3, none, 24 | 10,518 | 13,782 | 69,751 | 96,581 | 3 |
| 4, none, 20 | 11,026 | 13,703 | 75,935 | 106,951 | 12 |

The usual edit now costs 2.5 KB more, and the worst costs less than half as much. The bound is still statistical. To
repeat a row, change the sizes in `internal/content/document/cut.go` and run `BenchmarkEditLine`, which also counts pages.

The chunking library keeps the table of every key that it has seen, for the life of the process. With a key for each
document that is a leak of 2 KB a document, so Harborline fills the table itself and uses only the library's cutting loop.

## Finding unchanged chunks

- Keys derived from the content would need no look-up, but a removed reader could then confirm guesses about later text.
- A hash of each chunk in the manifest would be trusted without reading the chunk. A hostile writer could plant a false
  one, and the next honest write would silently take the wrong bytes.
- So the manifest has a CRC as a hint, and a match is decrypted and compared. Editing a 10 MB file takes 18 ms in memory,
  and writing a file again replaces any damaged blob.

To bound memory, a write knows only a window of its parent's chunks. Text that moves by more than about 170 MB may be sent again.

## Known cost

Every version repeats its top list: up to 2.4 KB, when 32 chunks come from 32 different writes. Four chunks of 1.5 KB in a
document of ten cost 1,408 bytes beyond their content, within the catch-up allowance of 25% plus 512 bytes a blob.
A long run of writes that each change one tiny chunk exceeds it.
