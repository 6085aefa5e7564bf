# Synced folders

## The problem

People edit in programs that know nothing of versions. A folder must turn their saves into versions, and versions into files, and
lose neither. Users of other sync tools report the same faults again and again: an unmounted drive read as a mass deletion, empty files
sent as edits after a power failure, a conflict copy from every peer, and names that merge on one system and not on another.
The targets were a cold sync of 20,000 files at three times tuned Syncthing's speed, and a save visible elsewhere in 200 ms.

Figures are from one 32-core AMD EPYC virtual machine with ext4, shared with other work. [Another entry](earlier-figures.md#synced-folders) has the end-to-end ones.

## A file is an edit of the version that it came from

The index ties each file to the version that it last equalled. A changed file is written as a child of that version, however far the
document has moved on. The folder therefore never chooses between "local" and "remote". Conflicts exist in one form only, as
concurrent versions, whether they came from two folders, the web page or `put`.

The alternative, merging into the file before sending it, was not built: the user's text would be in no version while it was being rewritten.

The index is a second segment log, outside `store/`, so that a wipe does not take it. It may lag behind the disk but never lead it.
Lagging is repaired by content: a file that equals a version later than its record's is that version. That one rule covers a crash after a
download, a crash after an upload, a lost index and a folder that is added again, so there is no log of intentions.
Removals are the exception, since an absence has no content. Their records are marked as doubted, durably, first.

## Making downloads durable

`go -C experiments run ./foldersync` puts 20,000 files of 11 KB in place. Two runs:

| | Files/s |
|---|---|
| Write, fsync, rename and fsync the directory, for each file, 8 at once | 1,664; 1,676 |
| Batches of 2,048, with 32 fsyncs at once | 5,095; 10,731 |
| Batches of 2,048, with one `syncfs` | 11,248; 16,670 |

The first cannot meet the target. The third was used for 64 entries or more, but `syncfs` waits for other programs' writes too, and folders stalled for 30 s on a busy disk.
So the product now always uses the second. With `-files 4096`, one run each on a busy machine, in files/s:

| | `-others 0` | `-others 600` (MiB unsynced) |
|---|---|---|
| 32 fsyncs at once | 3,174 | 7,735 |
| The same, after starting each file's writeback | 3,467 | 6,823 |
| One `syncfs` | 3,081 | 1,092 |

It has a price: on one core, the first sync of 30,000 files took 23.1, 22.6 and 22.0 s, against 19.9, 17.9 and 17.1 before.

## Renaming a large directory

Renaming 150,000 files on one core took over 110 s on a busy machine. The comparisons with former files were suspected, wrongly: they are not in the profile, and db50698 took over 110 s too.
At 60,000 files the time went to writing versions (22%, a third of it signing), the archive (16%), the collector's own workers (13%), the index's log (7%) and picking from the queue (5%).
The last grew with the square of the number of files. A first guess, that uploads refill the queue, left it at 9% of 104 s for 150,000 files: the rename itself queues them all.
With those taken off at once too, and one read less for each file, one run took 83 s. The machine's load varied, so that is no measure of the gain, and the changes were not timed apart.

With 30,000 files, side by side on a core each, the gain is within the noise:

| | Seconds | Of the peer's CPU |
|---|---|---|
| db50698 | 17.8, 17.0, 12.5 | 13.0, 13.1, 10.9 |
| Before | 20.5, 19.4, 19.9 | 14.0, 13.6, 13.9 |
| After | 19.5, 19.3, 16.7 | 13.5, 13.2, 11.7 |

Signing alone would take a fourteenth of the time. Not tried: larger batches for the archive, and keeping the store's files open between reads.

## One conflict copy

| Option | Why not, or why |
|---|---|
| Each device renames the loser to a name of its own | A copy from every peer |
| Show losing heads as files, and write nothing | Other ways in would not list them, and renaming or editing one has no meaning |
| Write the copy as a document whose ID follows from the losing version | Chosen. Devices that make it at once write versions of one document |

The join is a pure function of the versions, so resolving twice is harmless. Where two resolutions leave several nearest ancestors,
the base is the join of those, which equals what both devices wrote. Devices take turns a second apart only to save work.
Heads that already agree are joined by any device with a folder, unless one of them is itself such a join: then only by its
author, or each join would be a new head for the others to join. Leaving them always to the first head's author left them
concurrent for good when that author had no folder, or had been removed.

The later save keeps the name, by its author's clock. A wrong clock only swaps the two names. Choosing by version ID would
let someone who keeps saving from an open editor lose, and make a copy, again and again.

## Waiting

A save is read after 25 ms of stillness, and that wait is nearly all of the 27 ms that it takes to arrive. Tuned Syncthing, waiting 10 ms,
takes 18 to 19. The longer wait is there so that fewer half-written files become versions. It was chosen, not tuned against real editors.

## A wider audience

Asking before every new file would make folders useless, and a warning after sending is too late. So a file that another folder has, or had,
is held if the readers differ. Matching by inode alone was rejected, because ext4 gives a deleted file's inode to the next new one.

## An erased file that is put back

The first fix kept an erased file's size and date on disk, and its sum only in memory, since a sum on a seized disk confirms a guess. But `cp` gives a new date, so after a restart the file went to everyone.
So did the usual case at any time: the version from before a redaction, which the folder had replaced long before it was erased.

| Option | Result |
|---|---|
| Hold every new file once anything has been erased | Makes the folder useless for good |
| Hold a file that takes an erased name | Misses a renamed copy, and holds the rewrite that usually follows an erasure |
| Keep 32 bits of the sum of each content that a file has had | Taken |

These were weighed by reasoning. Whatever recognises a file confirms a guess at it, so there is no option without that cost. It is small beside the file's own blocks, which were on that disk unencrypted and were only unlinked.
A passphrase seals the index. An editor's saves would push last night's text out of any short list within minutes, so the contents that lasted longest stay.

## What went wrong

- A deletion was written only if the file was the current version. A test in which two devices resolved one conflict showed a deleted copy coming back:
  the other device's identical resolution counted as an edit. Such repeats no longer count.
- Whether a file was "on another peer" was asked of the node, which knows nothing of a scope once it is lost. A batch placed just as a
  revocation arrived would have stayed as the user's own work. Another device's version now counts as saved without asking.
- Large files went through the same loop as saves, and would have held them up for a whole transfer. They now move in the background.
- The first comparison gave Syncthing 140 ms for a save. That came from saving every 100 ms; with 300 ms between saves it took 18 to 19.

## Against Syncthing, in version 0.2.0

`go run ./cmd/harborline-bench --parts folder --saves 40 --seed N` runs three hosts and two devices on loopback. The cold sync is 20,000
files (log-normal, mean 11 KB, 30 to a directory), from the grant until all are in place and durable. Syncthing 1.30.0 ran straight after
each run, tuned and with fsync on, timed from its connection. The machine was a 32-core AMD EPYC virtual machine with ext4, busy with other work.

| Seed | Cores | Cold sync, files/s | Syncthing | Ratio | Saved file, p50 / worst ms | New file, p50 / worst ms |
|---|---|---|---|---|---|---|
| 1 | 32 | 7,055 | 999 | 7.1 | 27 / 29 | 76 / 79 |
| 2 | 32 | 5,449 | 774 | 7.0 | 27 / 49 | 78 / 83 |
| 3 | 32 | 5,665 | 880 | 6.4 | 28 / 36 | 78 / 83 |
| 4 | 32 | 5,649 | 894 | 6.3 | 27 / 60 | 77 / 97 |
| 5 | 8 | 1,580 | 706 | 2.2 | 33 / 85 | 79 / 94 |
| 6 | 8 | 5,206 | 678 | 7.7 | 30 / 37 | 79 / 85 |

The machine's load average rose from 41 to 95 during run 5. A large batch is synced together with everything else on its filesystem,
so other programs' writes can slow it. Tuned Syncthing shows a saved file sooner: 18 to 19 ms at p50, in runs 5 and 6.

With 20,000 files of 3 KB, in one run: a restart was in sync after 0.5 s, and the peer then held 104 MB.
Six saves beside a 600 MB transfer took 35 to 245 ms.
