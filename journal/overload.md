# Past the limit

## The problem

At four times the planned peak rate, on a machine that could not carry it, six runs of six collapsed. `exact-holdings` failed in five, and `nothing-lost` in two, where a
reader still could not read a saved write a minute after the load. Traces of a local repeat showed two causes.

**Repair was too slow for the promise.** An item that had waited in vain for its parent was not asked for again for 30 s, and the routine comparison came every 30
to 60 s. They are now 1 s and 20 to 40 s.

**Slowness made more work.** A write with no receipt after 100 ms went to the standby too, and a hinted item that was 150 ms late was fetched from it. When every
host is slow that is every write, so the load doubles just when it should not.

## Options

One run each. The first table is peak.json at four times its rate on 12 cores.

| Waits before asking twice | Convergence | Failed writes |
|---|---|---|
| Fixed | 42 s | 14,800 |
| **Two measured round trips, up to 4 s** | 27 s | 920 |

The second is one hot space on 6 cores, with 1.54 million deliveries.

| | Deliveries that were sent twice | Convergence |
|---|---|---|
| The above alone | 1.47 million | 53 and 58 s |
| No fetch from the standby while the primary streams, and no request for a parent during a comparison | 0.98 million | 41 s |
| **And a streaming primary is not left for want of a pong** | 0.84 million | 47 s |

As first written, those two waits had no end: a primary that was busy with another space and lacked the item kept the device from ever asking. They now end
after 5 s, which brings duplicates back when queues are longer than that. The table is from before that change.

## Not solved

Nothing slows a writer down. Writes are accepted locally by design, and a host takes what it can read. On 100 machines at six times the rate the targets were
missed and the network converged in 19 s. At ten times it took 87 s, so `exact-holdings` failed, and so did `nothing-lost`, on readers that were still behind. A backlog
takes as long as it takes to send, and the promise of 60 s holds only for one that fits.
