# L2: `nothing-lost` could not tell lost from late

**Found by** the last run of the whole network, which could not read 891 saved writes.

**The first fix** counted the permitted disks that had the version's own item. It looked at no ancestor or key, counted destroyed hosts, and saw only one machine. So it could not have explained that run.

**Now** each machine takes stock of what its disks and its hosts have whole, and of the keys in reach. The merge looks up every failed read in all the stocks, and gives it one of [five fates](../../docs/checks.md#load-runs).
The reader's machine counts the violation first, so no fate can make a run pass. Sums for each scope would be smaller, but one unsaved write that a host lacks would leave the whole scope undecided.
At first only the machines of a version's author and hosts counted it. [Sketches](../stock.md) now cover every machine's disks.

**Tests.** `TestAnUnreadVersionFailsAndItsFateIsTold` and `TestALostVersionIsNotedHoweverManyAreLate`.

## Overloaded on purpose

Five community peers and 60 devices, at 2 Mbit/s up and 3 down, shared four busy cores. In 60 s they met three bursts of 12 to 20 times the rate, a partition of 30 s and the kill of a host.

| Seed | Hosts' uplinks | Failed reads | Five minutes after healing |
|---|---|---|---|
| 71302 | 10 Mbit/s | 5 late | No violation of `nothing-lost`. Those of `exact-holdings` fell from 184 to 106 |
| 71303 | 10 Mbit/s | 6 late, 1 at risk, 1 refused | None either. They fell from 218 to 81 |
| 71307 | 40 Mbit/s | None | Not waited for |

**None was lost.** A host that was up had each of the 13 whole. The one at risk and the refused one were whole on that disk alone. The refused one was a download that broke off, which the client reports as `damaged`.
The backlog had not reached every reader when the tool stopped looking.

## Left

- [The whole network](../where-the-time-goes.md#the-checks) has since run once, and `nothing-lost` passed. What became of those 891 is still not known, since that run's disks are gone.
- Reading back stops after 20 s, and a reader that is behind waits before it refuses. So an overloaded run reads few writes, though it looks for every one in the holdings.
- The checker cannot see which blobs of its ancestors a version uses, so it asks for all. Nor does it see a host drop a spent envelope.
