# L3: a burst on one space collapses

**Found by** load runs. **The collapse is fixed.** Deliveries still take over 10 s while the burst is more than the readers can take.

**How it showed.** `hot-space.json --rtt 40ms`, cut down for eight cores to 260 devices, 170 people, 20 spaces, 80 blobs a second and 45 s, fell from 18,000 deliveries a second to 6,000, and had not converged a minute after the load.

**Causes,** from counters in a build overlay and from profiles.

| | Cause | Fix | Test |
|---|---|---|---|
| 1 | Hosts took their readers' late echoes for a queue on their own uplink, and lowered their estimates to a tenth | While echoes are out of order by 20 ms or more, no reading lowers a capacity | `TestReadersThatGrowBusyDoNotRatchetTheCapacityDown` |
| 2 | Devices left slow hosts and dialled others | See [L1](L1-overload-feeds-itself.md) | |
| 3 | What a reader asked for waited behind the live lane, which never emptied | Once that is a second late, the two take turns | `TestWhatIsAskedForDoesNotWaitForLiveWritesToEnd` |
| 4 | Readers asked the standby for what was only queued, got it out of order, and dropped it after 10 s | They take writes in [rounds](../rounds.md) | `TestReadersThatCannotKeepUpWithABurstCatchUpWithinAMinute` |
| 5 | A cut passed the queues and its new key did not, so about 60 writers each made one | Keys pass a reader's queued versions | `TestANewKeyPassesTheVersionsThatAreQueuedForAReader` |
| 6 | Each of those writers sealed every new key that it had to all readers, which came to 42,000 envelopes | Each seals only its own. With the fix of 5 that came to 12,000 | `TestEachOfSeveralNewEpochsIsSealedToEveryoneOnlyByItsMaker` |
| 7 | Writers were held back only when a host's uplink was short | They are also while most readers take rounds | `TestWritersAreHeldBackAndToldWhileMostReadersCannotKeepUp` |

A reader also waits longer before it asks for a key while its answers are late, and during rounds does not call an envelope useless. That has no test of its own.

**Result.** Before the fix of 7, the same workload converged in 16 s, and passed every check but `no-centre`. With it, and `--rate-factor 1.5`, it passed the same checks and converged in 51 s, and about 310 of 7,000 writes timed out.
Each is one run, on a machine whose speed varied by half with other work. The full workload was not run.

**Cost.** A device that takes rounds calls itself still fetching, so a request that needs a current answer waits, and can time out. If an uplink really slows while most of its readers are busy, its router's queue grows until their windows shrink.

**Left.**

- The later that writes arrive, the more concurrent versions a document has, and each write opens up to 64 of them. That took over a quarter of the devices' CPU.
- When the hosts or the writers are themselves late, a cut is still followed by dozens of new keys.
- Where the hosts' uplinks are short too and readers use relays, the simulated burst takes 60 to 90 s to deliver, as it did before.

**Tried, and not kept.** Holding writers back whenever most readers' live writes were 2 s old, without rounds: 170 writers that each send one version in 2 s were more than five cores could deliver. [Rounds](../rounds.md) lists the rest.
