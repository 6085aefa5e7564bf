# One state machine under one lock

## The problem

The gate must decide at the moment of writing, a cut must overtake queued data, and the whole protocol must run in a
simulation that replays from a seed. Goroutines that each own some state make all three hard: `testing/synctest`
gives virtual time, but not a repeatable order.

## Choice

`replicate.Node` is passive. Signatures, hashes, disk reads and socket writes happen outside its one lock; `Run`
adds goroutines, and `sim/` calls the same steps from one. A lock for each space was not built. The cost is that
one slow step, such as adding a thousand records, holds up a peer's other spaces.

Between the gate's decision and the write there is a gap with no lock held. A cut closes it by looking at each
connection's batch in flight: if the batch is now forbidden, it closes the connection and waits for the write to return.

## Departures from the first plan

| Planned | Built | Why |
|---|---|---|
| A cursor for each peer and store | None; see [digests.md](digests.md) | A rank-ordered digest resumes in one round trip with any host |
| Hand-over costs one digest | One ID for each document | The host has moved on, so digests differ. Comparing a prefix would let a removed member test whether anything was written since |
| A space's only host is exempt from catching up | Only if its store was not wiped or restored | A known-old disk should not serve. The owner's device, or a release, unblocks it |
| A version counts if its author is live | If the grants that it names are live | Otherwise letting someone back in would make their backdated edits current |
| A host takes writes while catching up | Not from devices | With an old disk it would vouch for a removed writer's new edit when the cut arrived |
| The author learns `replicated` from every host | From its primary, which asks the others | A device would need a connection to every host of every space |

## What the simulation found

- 14 or more of the first 1,600 seeds did not converge. A removed device kept using a removed host, which hears no
  news, and so never learned of its new grant. A removed peer now says so, and is not relied on.
- After a host was killed, a write reached the new primary by comparison, as bulk. Bulk was not hinted, so readers
  that still sat on the dead host waited for their next heartbeat. Recent writes are now pushed again on a failover,
  and bulk sends an empty hint.
- A host whose fsync failed gave no receipt, rightly, but did not say why.
- A removed device that reconnected sent the whole graph back, because it was given no landmarks.

## Wrong guesses

- That fsyncs were nearly free at 0.4 ms. The test disk does about 13,000 a second in all, and beyond that takes
  hundreds of milliseconds. Commits are now at least 3 ms apart, and a mere receiver syncs every 10 to 20 s.

## What split.json found

Seed 4 at 40 ms failed `exact-holdings` once, because a newly placed host never adopted the large space
([scale.md](scale.md)), and `no-centre` once, because a partition was noticed too slowly
([small-messages.md](small-messages.md)). The simulation had neither a graph that large nor a device with that many connections.

## Receipts and handing over, in full

The other hosts send theirs unasked to the host that pushed the write, which tells the author once all have it.
With each batch of receipts, the author gets one signed [date](../docs/reference/lease.md) for its versions. It keeps that until every host has them.

A peer that loses access to a scope first hands over whatever others lack. It deletes its copy once the removal is confirmed and two other holders, or the only one, have everything. What only devices are known to have must also reach a host, if the space has any. A host also waits until most of the remaining hosts have it, with the keys and vouches. If one host remains and the devices in reach are light, that one is enough.
A holder reads all of its own copy before it answers a host that leaves, and has that one repair it. So it does for a device, if the space has no second host.
