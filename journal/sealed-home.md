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
| An AEAD for each disk sector, under the store | 6% more room, and an append reads and rewrites the last sector |

Counter mode was built first, since it keeps every offset and length. We guessed that authentication would add little to the
store's checksums. But a CRC is linear, so bits could be flipped past it, and the tail that a crash cuts off was overwritten under the same keystream.

The objection to XTS turned out to be weak. The store already assumes that a 512-byte sector is written whole or not at all, so a
sector that carries its own nonce, length and tag is authentic after any crash. The store's own crash histories were run once over it, at ten times the usual
number of seeds, and passed. A file has no header, whose loss would cost 32 MiB of entries: its key comes from its name.

| With the files in the page cache | Plain | Counter mode | Sectors |
|---|---|---|---|
| Append 6 KiB | 9.2 µs | 16.5 µs | 15.3 µs |
| Read 6 KiB | 12.4 µs | 19.7 µs | 19.2 µs |
| Append 256 KiB | 2,110 MB/s | 490 MB/s | 760 MB/s |
| Read 256 KiB | 2,250 MB/s | 820 MB/s | 820 MB/s |

That is one run each of `go test ./internal/sync/store/sealedlog -bench Log -benchtime 2000x` on a busy 32-core machine. On a quieter day counter mode
appended at 1,230 MB/s. An fsync takes about 300 µs.

Authenticating the logs was not enough. Every start sealed any plain file that it found, and a proxy could be added to the settings by hand, so a
forger needed no key. `device.key` now records that sealing has finished, and after that nothing plain is taken in.

## The recovery file of an existing home

Sealing it in place was rejected. People were told to move that file to a drive. A sealed one would be moved just the same, and be
useless on the day that the laptop and its passphrase are gone. So it stays readable, and the peer asks until it has left.

## Sizes

Small files are padded to 64 KiB. The aliases' file is there even if there is no alias. It starts at 32 MiB, doubles up to 256 MiB, and then grows by that much at a time, or by 8 MiB on a nearly full disk.

The key is an age file under scrypt, and opening it takes 256 MiB of memory for a moment.
