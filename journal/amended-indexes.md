# An erasure amends the index, and does not make it again

## The problem

In a run of 7,500 small spaces, `Node.Sweep` took 18%, 11% and 7% of the hosts' CPU in three periods of 10 s, from 30 s after the first removal. Most of that read and built indexes.

A small run (12 hosts, 120 devices, 250 spaces, homes in memory) logged who asked for each removal from the store. On the hosts all 237 came from `tickEnvelopes`, which drops spent envelopes.
Each is a few entries. But to erase one entry from a full segment, the store read the segment's whole index to load its slots, read it again to build a new one, and wrote that.
The index has every entry's meta, so it is a large share of the segment.

## Options

| Option | Outcome |
|---|---|
| Gather spent envelopes for longer | Not built. It only divides the cost, keeps a removed reader's envelopes on the disk for longer, and does nothing for the other things that are erased |
| Leave the entry in the index, and list it as erased | Not built. The meta would stay on the disk |
| Write only the pages that change | Chosen |

A page keeps its place and its size, and zeros follow its checksum. The directory says how many entries it has, so a page of 0.7.0 is a page with no zeros.
The intent is durable before a page is written, and `Open` makes the index again after a crash. So no order among the writes matters.
The index is synced in place of the folder, which keeps the number of syncs the same. Any failure falls back on the old way, which needs no room.

One entry at a time was erased from a segment of 32 MiB, with metas of 250 bytes and bodies of 500. The files were in memory, and the machine was shared, so trust the bytes. Old and new ran in turn.

| For each erasure | Before | After |
|---|---|---|
| Bytes read and written, in a full segment | 34,726,417 | 105,103 |
| Time, ms | 30.5, 29.4, 28.8 | 0.12, 0.10, 0.13 |
| Time in the open segment, with 27,000 entries, ms | 0.61, 0.47, 0.64 | 0.40, 0.39, 0.45 |

The open segment still copies its slots, at 24 bytes an entry, because a commit may be reading them. The run of 7,500 spaces has not been repeated.

## Two traps

- A damaged index is written over in place. If the new one is shorter, the old one's end stays in the file, with metas that no page lists. So an index of the wrong length is made again whole.
- A reader that finds the index damaged scans the log, where the entries may not be zeroed yet. So memory remembers them until they are.
