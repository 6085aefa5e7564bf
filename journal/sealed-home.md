# Sealing a home

A passphrase used to protect only the device's key. A search of a used, protected home found the person's name, contacts,
invitees, a deleted file's name, a followed document, exported work, and the ID of a source's space. The recovery file lay
beside them, and opened everything.

## What to seal

| Option | For | Against |
|---|---|---|
| Only the tables and the folder indexes | The store holds ciphertext | It also holds every graph, so a colleague's card shows who shares a space, and it holds public documents' names |
| Everything, in every home | One code path, and a passphrase added later rewrites one file | Hosts pay for it and gain nothing, since their key would lie beside it. Settings and exported work stop being plain files for everyone |
| Everything, in homes with a passphrase | Costs nothing without one | Adding or removing a passphrase converts the home |

The last was built. The others were weighed by reasoning only. The test fails on any file that is neither sealed nor on a short
list, so a new kind of file cannot stay plain unnoticed. That check found the file of sync times.

## Logs

Files that are written whole are age files. The store and the folder indexes are logs, which grow, are cut short and are
erased in place.

| Option | Drawback |
|---|---|
| An AEAD for each entry | Converting needs room for a second store, and gives it a new incarnation. Sizes and counts of entries stay visible |
| XTS under the store | Entries end anywhere, so each append rewrites a block that was already durable, and lengths need a header |
| A counter mode under the store | Bytes that are written twice at one offset share a keystream. Nothing is authenticated |

Counter mode keeps every offset and length, so the store's reasoning about crashes is untouched, and one segment converts at a
time. The first sketch gave each file a header with a nonce. Losing that sector would have lost 32 MiB of entries, which the store's
format takes care to avoid, so a segment's key comes from its random name. Indexes are rewritten under one name, and do have a salt.

What remains: the unsynced tail that a crash cuts off, and a compaction that is tried again, are overwritten under the same
keystream. Someone with images of the disk from before and after learns the XOR of those bytes. Someone who can write to the
disk can also replace the program, so authentication would add little to the store's checksums.

| With the files in the page cache | Plain | Sealed |
|---|---|---|
| Append 6 KiB | 9.9 µs | 12.5 µs |
| Read 6 KiB | 8.3 µs | 15.6 µs |
| Append 256 KiB | 2,600 MB/s | 1,230 MB/s |
| Read 256 KiB | 2,860 MB/s | 1,530 MB/s |

That is one run of `go test ./internal/sync/store/sealedlog -bench Log -benchtime 2000x` on a busy 32-core machine. An fsync takes about 300 µs.

## The recovery file of an existing home

Sealing it in place was rejected. People were told to move that file to a drive. A sealed one would be moved just the same, and be
useless on the day that the laptop and its passphrase are gone. So it stays readable, and the peer asks until it has left.
