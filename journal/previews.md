# Showing what exists ahead of history

A newcomer got every version's item before it could answer, so the first document took 40 to 66 s at a million versions.
The profile showed no one slow step: the cost was the number of items.

| Option | For | Against |
|---|---|---|
| Heads in the index, with absent parents | Writes need no history | Digests, receipts, support, erasure and replay all rest on an item coming after what it needs |
| A signed checkpoint | Outlasts a restart | Its signer could drop what others saved, so it needs rules of its own |
| **A preview in memory, beside the index** | Nothing stored changes meaning, and it can be dropped at any moment | A write waits for its own document's history. A restart loses it |

Only the last was built, so the others have no numbers. The host's word for which versions are heads gives it no new power, since it can already withhold a version or vouch for one.
History still goes in the order that it was stored. Document by document would leave the device with a scattered set, which is costly to compare after a break.

One run each, on loopback unless a link is given, on a shared 32-core machine at a load of 15 to 130:

| Case | Before | With previews |
|---|---|---|
| 400,000 versions of 400 documents: listed, read, written | | 0.07, 0.12, 0.27 s |
| 200,000 versions of 1,000, with the index on disk | | 0.28, 0.45, 0.66 s |
| 100,000 versions of 1,000 | 6.9, 7.0, 7.0 s (the release) | 0.18, 0.29, 0.40 s |
| A million versions of 1,000: read | 40 to 66 s | Listed and read in about 1 s in one run, and 67 s in another |
| 300 MB at 5 Mbit/s and 100 ms: listed | 3.5 s | 2.0 s |

The run of 67 s was at a load of 157, and its host stalled for 2.4 s. It never came again, and its cause is unknown. The guess was that the newcomer turned to the
owner's device, which cannot preview and kept its turn. But with the rule against that taken out, two stalls of the host did not reproduce it.
Later, ten newcomers joined a million versions at a load of about 80, six of them while the host was stopped for 2.4 or 4.5 s. Each had its listing within 0.3 s, not counting the stop.

What went wrong on the way:

- A history that was sent ahead raised the archive's last rank, so every later version was looked up on disk, and history came at a third of the rate.
- A preview was first dropped 10 s after its host was lost. Text that had been read then went back in time, so it now stays.
- Listing first made a cold sync on loopback 20 to 70% slower than sending the blobs at once. Reading ahead alone did not close the gap. A near device with room now gets the first second whole:
  220 MB took 0.59 and 0.74 s against the release's 0.64 and 0.69 (medians of five), and 22 MB 0.15 against 0.09.

A write on a document with a very long history still waits for all of it, at about 10,000 versions a second. Not waiting needs a stored
version whose parent is absent, with its own receipt, export and hand-over.

## Restarts

A restart dropped the preview, and history comes oldest first. So a newcomer who restarted offline saw first drafts of texts that it had read.

| Option | Why not, or why |
|---|---|
| Store only that the history is incomplete, and refuse | A returning laptop would lose all its documents on a flight, for a few that had changed |
| Store the IDs of the heads | Those documents would have no name, and so would seem deleted |
| Store each document's heads beside the index (chosen) | A restarted device behaves as one that stayed up. An erasure and the loss of the scope must remove these copies too |

Only the last was built. A text can still go back if its shown head is erased or loses its support, if the list outgrows 256 MB, or while a host that lags previews it afresh.

## What 3,000 seeds found

Six of 6,000 schedules with previews did not converge in the minute. Three causes were found.

| Cause | Seeds | Fix |
|---|---|---|
| Two hosts each passed over the other's comparison, for good | 613 | A host that has said it is ready answers the opener |
| An eraser vouched for a doomed version that it had not copied, and the erasure lapsed | 1182 | It vouches only for versions that stay |
| Large salvages were sent twice on a slow link | 1812 by its trace; 1304 and 2266 passed after the same fix | Those already queued are left out of a comparison's findings |

Seed 84 passed once the first fix had changed its course, and was not traced.

There were two wrong guesses. One was that the host's pace had collapsed, but a trace showed 4.8 MB/s. The other was that the test asked
more than the links could carry. It was loosened, and then put back when the repeats were found.

Leaving out everything that was queued lost: overloaded hosts then sent 6,621 copies where 6,000 would do. Why was not traced.
