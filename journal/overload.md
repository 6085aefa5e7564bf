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

## Lateness makes no work

Under load, a space of 900 people took minutes to deliver, and a busy space without its hosts took 25 s. In each case something that was only late was asked for, sealed or moved again, which made everything later.
The figures here are of the simulation, with a round trip of 40 ms and no CPU time, unless they say otherwise.

### Keys

After a removal, one device seals an envelope for each reader. Readers who asked meanwhile had two colleagues seal another, and up to twenty on a second question. Writers made keys of their own.

`sim/onekey_test.go` has 620 readers, twenty of them online, and a remover with a slow uplink.

| | Before | After |
|---|---|---|
| Envelopes sealed again for readers who only wait | 50 | 0 |
| Keys, when twenty write while the envelopes take 2 s | 4 | 1 |
| Keys, when the remover goes offline | 7 to 8 | 3 at most |
| The remover is also uploading 40 MB | The keys wait for it | Under 1 s |

- The host holds a question while the maker's envelopes are arriving, since only the host can see that. It then asks one reader that has the key.
- A writer's question is not held. One more envelope costs far less than the key that the writer would make. With longer waits alone, the second row stayed at 4.
- Writers give up in turns. Even turns made 5 keys, so few turns are early and most are late.
- **A wrong guess:** we took the turn from the first byte of the device's ID. Envelopes go in that order, so those who still waited all had the same turn, and made 8 keys.
- Envelopes as plain live writes filled a slow router, and their maker took its hosts for dead. They pass backlogs, but are paced.

Not built: a writer could save at once under a key of its own, and later publish that key under the remover's. Nobody would wait, but it is a new stored format.

### The relay tree

Where every uplink is over 80% full, any other shape seemed urgent. In `tree/rest_test.go`, 300 readers moved about 69,000 times a minute. With a pause that doubles from the fourth move, they move 330 times at most.
A fixed pause of 8 s would hold back the first move too, away from a relay that has just become full.

### Comparisons

We expected the cause to be hosts that flap between current and not. We counted who booked each comparison instead, with ten spaces on three hosts that were only slow.

| Compare messages in a minute, from all peers | Before | After |
|---|---|---|
| Nothing is late | 11 | 11 |
| Answers take up to 4 s | 998 | 181 |
| Hosts freeze for 1.5 to 3 s in turn | 265 | 146 |

A host whose link from another host stalled dialled a second one. Each space opened a channel on that, closed it when the first answered, and then compared with every host, as after a death. It now waits until the link is dead.
Most of what is left is devices that fail over to their standby and back, in every space that they have.

### A busy space without its hosts

[A swarm](colleagues.md) has since replaced the tree that is described here.

Every device called the same two colleagues. In hosts-down.json each copy takes 3 Mbit/s, so those two needed 360 Mbit/s and had 10.
Devices now form a tree, in which each has as many children as its uplink can feed. A quiet space keeps the two hubs.

`TestColleaguesCarryABusySpaceWhoseHostsAllDie` has 48 devices online. Each cell is the range over seeds 1 to 4, in s.

| Who gets a parent's places | First parent | Median delivery in the first 3 s | p99 then | p99 afterwards |
|---|---|---|---|---|
| The earliest in the order | That of a complete tree | 0.6 to 6.7 | 1.8 to 10.8 | 0.8 to 8.6 |
| The earliest in the order | 1.3 times as far down | 0.5 to 0.9 | 1.3 to 3.3 | 0.9 to 1.6 |
| Who came first | 1.3 times | 0.5 to 1.3 | 1.1 to 2.8 | 1.6 to over 2 |
| The earliest in the order | 1.5 times | 0.6 to 1.4 | 1.3 to 5.3 | 1.0 to 2.5 |
| **Who came first** | **1.5 times** | 0.5 to 0.8 | 1.0 to 1.6 | 1.0 to 2.2 |

- With a fifth offline, a complete tree has no spare place. Giving places to the earliest then displaced one device after another, which is the same loop again.
- A write that falls into a change of parents took a comparison at each hop, 11 s in all. A few such writes now go on as live ones.
- The gauge of the hosts' trees averages over 16 s, and gave each device twice the children that it could feed. This one averages over 2 s.

A delivery takes about twelve hops, so the steady target of 400 ms is not met while the hosts are down. A public write is saved only by another publisher's device, and otherwise waits for a host.

### The brake

It looked once a second, came on at 4 s of queue, and held every writer alike.

| `sim/brake_test.go` | Before | After |
|---|---|---|
| One host: the flooder is held after | 0.93 s | 0.60 s |
| One host: someone who types meanwhile | One save in 2 s | Each in under 200 ms |
| A tree: the flooder is held after | 3.0 s | 1.4 s |
| A tree: the others' median delivery | 7.3 s | 3.6 s |

- A share of half the average held the second busiest writer at once. One that halved every 2 s held the typist after 8 s. It now halves only as the others spend it.
- A writer that was let go sent all it had kept, and filled the queue for 8 s more. It now speeds up by degrees.
- Carriers say when their own queues are long. We did not work that out from their capacities, which are often wrong. In the test of a tree the host's own queue came first, so only the package's tests cover the carriers' word.

The cost: a burst that a host would have taken in, and passed on over 4 s, now partly waits on its authors' devices, and is saved later.

### On real peers

These are of c663730a, with all the changes together, so they do not show what each gains. The two workloads ran side by side on 32 cores at `--rtt 40ms`, and at times filled them. The homes were in memory, so fsync was free.
The old version was not run beside it, for want of time. Its earlier runs of wide-space.json took minutes to deliver, and those like hosts-down.json 24 to 25 s.

| p99 delivered, ms | Seed 107697 | 118705 | 117814 | Aim |
|---|---|---|---|---|
| wide-space.json: steady, before any event | No report | 731 | 1,342 | 400 |
| Steady | | 703 | 6,464 | 400 |
| A host is killed | | 784 | 1,057 | 1,000 |
| 300 devices return | | 2,438 | 7,655 | 1,000 |
| Checks | Stopped during them, at 280 s | All pass | All pass | |
| hosts-down.json: steady, before the kill | 477 | 233 | 213 | 400 |
| Just after the kill | 7,211 | 4,473 | 7,579 | 2,000 |
| Steady, which includes the time without hosts | 17,139 | 21,333 | 19,506 | 400 |
| Violations of `no-centre`, of about 240,000 | 329 | 119 | 246 | 0 |

**The wide space no longer collapses, and misses its aims. hosts-down.json still fails.** In each of its runs, 15 to 18 writes were never saved in time.
With one such space alone, 104 devices online and the hosts down for 15 s, the median delivery was 1.1 s just after the kill, and p99 2.5 s. It was 7.4 s afterwards, which includes the hosts' return.

The tail was [traced later](colleagues.md). These were the guesses: large writes, which cross each hop whole and hold up the edits that build on them; the extra links that groups need; and the hosts' return, when devices leave the tree one by one.
