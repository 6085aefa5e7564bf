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
| Take as parent the latest version on a shortest path, in words, from the record to the file (`merge.Between`) | Built, and replaced. It needs no new state, and 32 of 32 fresh seeds passed, and 12 of 12 with six times the folder traffic. But see below |
| Say in the index what is about to happen, and make a conflict copy when a crash leaves that in doubt | Taken |

## Why the text cannot tell

One person took a name out of a paragraph while another, whose peer was stopped, moved that paragraph. A move is a deletion and an insertion,
so the redacted version lay on a shortest path to the moved one, and was taken as its parent. The name came back as a plain edit, with no conflict.
No crash was needed: the search ran after every start. Any rule that reads the text has such a case, because "she never saw it" and "she saw it and put it back" give the same bytes.

Now a download's record is marked as doubted in the flush that makes its staged file durable, and an edit's sum is noted before it is sent.
Neither names a parent by itself. A doubted file with the bytes of no version becomes a conflict copy. A noted sum counts only if this device's own version with that sum exists.
The price is one more commit of the index for each batch of downloads, and a flush before each batch of edits in place of only after it.
In two runs of each build on a busy machine, a save took 30.5 and 30.8 ms at the median before, and 30.6 and 31.7 ms after. A cold sync of 10,000 files was no slower.

## Files from before a loss of track

A backup that was put back sent an erased document to everyone again. Its file had no record and matched no history, so it looked new.

| Option | Result |
|---|---|
| Keep the sums or names of erased files | Not built. They would confirm a guess at what was erased, and are lost with the index |
| Hold every unknown file after a loss of track | Not built. Most scopes have never had an erasure, and there it only annoys |
| Hold them if the scope has any erasure, or if a document has left their name | Taken |
| Keep a hash of an erased file's size and date | Taken too. It knows a single file that comes back from a backup without the marker |

## What remains

An edit over 1 MiB is not noted, so a crash just after it was sent can give a needless conflict copy. One erased file that is put back with a new date
and with no other sign of a restore is known by its sum, which is kept only in memory. After a restart it is taken for new work: whatever recognises it on a disk also confirms a guess at it.
