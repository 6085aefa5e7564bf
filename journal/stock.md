# Counting every disk of a run on many machines

`nothing-lost` tells a lost write from a late one by counting its copies. On several machines it counted only those on the machines of the author and the hosts.
So a version that only a reader still had would have been called lost. Reading the code showed that. All summaries of a run together must fit in about 60 MiB.

## The options

The sizes are estimates for `real-links.json`: 360,000 versions, each on about 20 machines.

| Option | Size | Why not |
|---|---|---|
| Every machine lists its versions | 56 MB | Too large |
| Fingerprints of two bytes | 14 MB | A chance match would hide a loss |
| A machine with a failed read asks all the others | None in a run that passes | All must be up and in reach just when the run is going badly |
| **Two machines name a version, and all give sketches** | 6 MB of names, 5 MB of sketches | Chosen |

A sketch is a list of 64-bit words. Each version's key belongs to one word, which is the XOR of the keys that a disk has whole.
The merge knows the candidates from the names, and solves for them by Gaussian elimination. A word is made for 12 candidates and solved for up to 48, so it is wrong at most once in 65,536 times, and only if it holds a key that nobody named.
A word that cannot be solved makes its peers *uncounted*, and a version on no counted disk is then `unknown`, not `lost`. It still fails the check.

In a run of `largest-spaces.json`, shortened to 170 s, 97 summaries took 6.2 MB. The merge found each of 5,072 saved versions on all five hosts, with no disk uncounted.

## Other ways to be left without a verdict

| Cause | Now |
|---|---|
| Digests were sampled past about 200 spaces on a machine, and too many cuts did not fit | Evidence is never sampled. Measurements shrink instead |
| Over 16 unconfirmed writes in a scope were too many to search | The sketches say whether one host has all that was saved |
| A record that came while peers were being questioned made the checker panic | The model is rebuilt first |
| Most hosts stopped two minutes after healing, even if other machines were still asking | Every machine stays until all have checked |

The last could have made reads fail in earlier runs. We have no evidence that it did.

## The time that the questions take

Each member is asked who has access, so the work grows with the square of a space's size. The members of one space were asked one after another, since the model belongs to one goroutine.
Its answers are now worked out first, and at least 16 peers are asked at once. The questions are the same.

One pass over 900 devices, with 540 people in the widest space, alternately on the same settled network and three cores:

| Asked at once | Seconds |
|---|---|
| 1 | 7.8, 8.8, 8.6 |
| 16 | 3.4, 4.0, 3.1 |

The cores were then full. On [a network that has run out of CPU](wide-spaces.md#again-with-a-quicker-checker) a first pass still took 106 to 305 s on 32 cores. Once it had caught up, the next took 8 and 11 s.
We had suspected the product's reads and its verifying of records. In a profile the answers about access cost 5 ms for each device, and listing blobs 14 µs for each item.

## A wait that was the tool's own

One run showed writes waiting 200 s for "keys, kept chunks and opening". Every one that we looked at was on one newcomer's device, and we first suspected a missing key.
The tool counted a write as delivered once the whole first version of its document had come. But that version is often two items, and a write that replaces the last chunks needs only the first of them. The device fetched that at once, and the other last of all.
Of 192 traced writes of that shape, 182 were timed at the very end, and of 366 others, 21. The tool now waits only for the parts that a write keeps.
With `builds_on: latest`, or over 32 chunks, it still waits for the whole version, which can only overstate the time.
