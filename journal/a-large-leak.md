# Three costs of a large space

All figures are from four cores of a machine at a load of about 140, with a shared disk. They are single runs unless several are given.

## Imports read every history again

Filling a space by repeated imports had come to take over 8 minutes. The guess was `Scope.Past`, which reads every log of the scope. A profile gave that 2% of the time, and 35% to `AskUnrelated`, which read every version of a changed file twice.

| Option | Outcome |
|---|---|
| Skip a history that only this device's imports wrote | Not built. An old backup of one's own files must still be asked about |
| Store summaries | Not built. Hashes of words would have to be erased with the words |
| **Remember each log's paths and authors, and hashes of each version, until something is erased** | Rounds of 6,000 versions took 1.9, 6.1 and 6.7 s beside other work, and now take 0.8 to 1.3 s however many came before. Filling a space with 400,000 versions and deleting it took 259 s |
| **Also take in small versions as they are written** | 189 s. Both runs shared their cores with tests, so the gain is not certain |

Whatever the memory does not clear is compared in full, as before. The first import after a start, an erasure or a thinning still reads everything. The memory can reach about 100 MB.

## The guard's record of reads

Each first read rewrote a small file, and every 128th a large one, after reading all their items again.

| Option | Outcome |
|---|---|
| A log to append to | Not built. It would need its own sealing, and its own erasing |
| Tell the peer of a whole export ahead | Not built. It helps one client only |
| **Three files of falling size, one write for all who wait, and 32 reads at once** | 1,000 files: 7.6, 7.7 and 7.8 s before, and 0.9, 0.8 and 0.6 s after, in turn |

The three parts were not timed apart. Exporting 20,000 files took 14.1 s, and 25.6 s beside other work. Encoding each file once, and not three times, showed no gain: 18.9 and 18.7 s.
So the target of 8 s is missed. The likely cause is the two syncs of each write, which has not been checked. A log would need one, and [has replaced the files](handouts.md).

## Indexes of paths

With a budget of 16 MB, any use of one scope dropped another's index of over 45,000 documents. A read among 100,000 then took 1,203 ms, and now takes 1.1 ms.
The budget is 128 MB, and an index of over half that is not counted, so no size brings the fault back for one large space. Two such spaces can still push each other out.
Filling 130 spaces at once, with 667 documents each and one host, takes 12.3 s. Dropping indexes by their age would give memory back sooner, and was not built.

## Copying

Copying by a download and an import would have put plaintext on the disk, and rested on the guard recognising each file. So the peer does it, and tells the guard where each comes from.
Results from several spaces were first to go in folders named after them. That was dropped, since a space can be named after its source.

## Everyday commands

`harborline-bench --parts commands` times 47 commands among 30 documents and among 20,000, three times each. In one run at a load of 27 the median was 38 ms.
Three of the slowest grew with the space: `ls` from 36 to 700 ms, `grant` from 47 to 741, and `erase` from 85 to 365. Copying 30 documents into a new group took 1.9 s in both, and moving them back 1.0 to 1.4 s. None of these has been traced.
