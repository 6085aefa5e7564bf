# A crash between a folder's file and its record

## The problem

The first runs of `TestNewsroomUnderFaults` found a word twice in a shared text, in 9 of 107 runs. Nothing was lost. Each time, a peer
with a synced folder had been killed just after a version was written.

A folder places a download, and then records it in its index. Killed in between, it came back to a file that differed from its record, and
sent it as an edit of the older version. That edit claimed a colleague's words. The web editor then saw two different insertions at
one point, and kept both. The folder did look for a version with the file's exact bytes, which failed in two ways:

- The kill had also taken the version, which the store had received and not yet written.
- The user had edited the file while the peer was down.

The first guess, that it took a wiped store, was wrong. Keeping each version's parents and text with the failure showed it.

## Options

| Option | Result |
|---|---|
| Sync the store before placing a download | Taken. It ends the first case, for at most one more sync in each batch |
| Record an intent before placing, with the new file's inode | Not built. An editor that saves by renaming changes the inode, and a reused inode would name a wrong base, which undoes others' words |
| Take as parent the latest version that merges into the file without changing it | Built, and replaced. With six times the folder traffic, failures showed the mirror image: a save, a crash before its record, and more typing at the same point, which a merge calls a conflict |
| Take as parent the latest version on a shortest path, in words, from the record to the file (`merge.Between`) | Taken. It needs no new state, and runs only for a text whose record is from before the start |

After that, 32 of 32 fresh seeds passed, and 12 of 12 with six times the folder traffic.

## What remains

A file that is not text, or is over 1 MiB, still becomes a child of its record, and so may get a needless conflict copy. So may a
text in which the user rewrote the very words that had just arrived.
