# The tail of "saved"

## The problem

peak.json missed its p99 for `saved` in six runs of six, while delivery, which waits for no fsync, was far inside its target. At twice the rate the disk
was saturated. All 3,024 peers of a run share one virtual disk, which serves about 46,000 requests a second and then falls off a cliff ([store.md](store.md)).
So the question was how many requests a write costs, and the disk's own counters answered it: more than the two fsyncs that it needs.

## What was tried

The counts are at three times the planned peak rate, 3,000 writes a second, one run each.

| Change | Result | Kept |
|---|---|---|
| A wish for a commit that the one under way already covers is dropped | 8,311 fsyncs a second became 6,384. The extra one had stored only the mark of a receipt | Yes |
| Commits are paced by a bucket (3 ms, burst of 4), not a pause after each | A quiet host no longer waits between two writes that come together | Yes |
| A full segment is indexed by the sweeper, not inside the commit | A receipt no longer waits for 32 MiB to be read | Yes |
| A segment's room is reserved with `fallocate` | 38,000 requests a second became 33,800. A file in many pieces has a block that lists them, which every sync wrote too | Yes |
| A store that was closed in good order opens with no sync | A returning device had waited for three before it dialled, hundreds of them in the same second | Yes |
| Reads of the open segment use its descriptor | It left the test of running out of descriptors with nothing to test | No |

## What is left

About every 30 s the disk is slow for 3 s, at an unchanged rate of requests. A synthetic load of fsyncs shows only a slight bump with
that period. The likeliest cause is the write-back of the machine that hosts the disk, which cannot be seen from inside. At the planned peak rate the disk has room to ride
it out. At three times the rate it is 70% busy, the spell tips it over, and that sets the p99. A real network has a disk for each peer.

## Wrong guesses

- That `fallocate` was useless, as the first experiment had said. It saved a tenth of the requests there too, which matters only at the cliff.
- That the reconnect wave was short of CPU. The returning devices were waiting for their syncs, and opening a file for each record.
- That the mark of a clean close needed no more care. It took two more fixes: the durable mark must be synced before it, and the first commit after it must
  sync the directory, because the previous release can repair a store without clearing it. A directed test found that; 20,000 random histories had not.
