# Folders beside real programs

## The problem

A folder knew a file by its name, and took whatever it found there for a finished save by the user. Real programs break both
assumptions. LibreOffice drops its lock while it saves, a recorder or a database keeps its file open, a full disk leaves half a file,
a script renumbers files, and a backup puts old ones back. Each lost or undid work under "in sync". The new tests were run against the
release before this one, and all those for a fault failed there, the ones with real LibreOffice, SQLite, `cp`, `tar` and rsync included.

## Is the file open?

| Option | Result |
|---|---|
| Lock files alone | As before. It misses every program but two, and LibreOffice's own gap |
| Go through `/proc` | Not built. It costs a walk of every process for each file, and misses other users' and mapped files |
| Take a read lease for an instant | Taken on Linux: two calls, and the kernel counts every writer. It is asked again after the swap, and the file is put back if someone has opened it since |
| Open the file and deny writers | Taken on Windows |
| `lsof`, once in a pass | Taken for the rest. macOS's own call needs cgo, and NFS refuses leases for its own reasons |

A lock file counts for 2 s after it has gone. Events alone would not do, as a look can fall in the gap before the event is read, so a
lock that was last seen present starts its 2 s when it is first seen absent.

## Which file is which?

Renames used to be paired batch by batch, by content, while a 30 s timer deleted whatever was still unpaired. So a slow rename lost
histories, and a name that was taken again was never a rename at all.

Now all the changes are matched at once, and the index gets the new names before anything is sent. The evidence is, in order: inode and
time of birth, the directory's inode and time of birth with the same base name, and content. An inode alone is not enough, as ext4 gives
a deleted file's to the next new one.

Likeness of text was considered and not built. Forms made from one template are more like each other than a story is like its last
draft, and those are the files for which a wrong guess does most harm. For the same reason only names can tell `mv 1.md 2.md` and
a new `1.md` from an editor's backup and save. Where a renumbering leaves a file unexplained, its document ends and a new one starts.

| Renaming the top directory of 200,000 files | Until in sync | Sent | Histories lost |
|---|---|---|---|
| Before, two runs | 96 s; 93 s | 322 MB; 324 MB | 147,772; 149,346 |
| After, two runs | 54 s; 52 s | 112 MB | 0 |

That is one device and one host on a 32-core virtual machine shared with other work, at load averages of 3 and 33 before, and 82 and 134 after.
Each file still takes a signed version of its own. `go test ./internal/app/documents/foldersync -run MeasureARename -v -rename-files N` times a rename through to a second device.

## Is this a backup?

| Option | Result |
|---|---|
| The marker's inode | As before. A copy in place keeps it, ext4 reuses it, and it was not read on Windows |
| The marker's change time | Not built. rsync skips a file that looks unchanged |
| A generation in the marker | Taken. It works on any system, and tells which records are newer than the backup. It costs one more file in each sync. The text varies in length, or rsync would skip it within one second |
| Treat every return to an earlier version as a restore | Not built. Taking a colleague's word out again by hand is such a return |

`cp backup/* folder` leaves the marker out, and `cp -a` may copy it last. So returns to earlier versions wait, like deletions, and are
judged by their dates and their company. With one sign only, both texts are kept.

## What went wrong

- A file that a restore brought back under an old name was sent before the restore was noticed, when the copy was slow. New files now wait while others are being rewritten.
- Sending a growing file as far as it has got would have sent the start of a large file that was being copied from a narrower folder, since the
  guard knew files by all their bytes. Records now have a hash of the first 64 KiB.
- Any file that had waited 30 s in a backlog counted as growing, and was looked at twice.
- `lsof` on Linux lists every thread's files, and took over 10 s beside a busy test run. Its silence was read as "not open". It now skips threads, and a timeout counts as open.
