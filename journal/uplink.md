# One scheduler for the uplink

On capped links, priorities held only within a connection. A receipt queued in the router behind its own write's fan-out,
and a ping behind a 256 KiB item, so a slow device took its host for dead. [links.md](links.md) has those traces.

## Options

Only the last was built. The others were set aside by reasoning, not by measurement.

| Option | Against |
|---|---|
| A configured rate | People do not know theirs, and it changes |
| The kernel's own estimates | They are for one connection, and end at a proxy or a splice |
| One window for all connections | It lets a whole round trip's worth into the router at once: 50 ms ahead of a receipt. Dead peers use it up |
| **A window for each path and one pace, both from `Ping` and `Pong`** | More small frames. The echoes cross queues that are not the sender's |

## Figures

Each is one run. Those from one machine were taken at a load average of 30 to 90.

| Case | Where | Before | After |
|---|---|---|---|
| Import at 1 Mbit/s: useful bytes; worst of 152 small edits | One machine | 2%; timed out | 98%; 0.7 s |
| A source sends 5 MB at 1 Mbit/s and a 3 s round trip | One machine | Even 20 KB was never sent at 2.6 s | Sent once (5.24 MB). 54 s for the upload, which needs 40, after 51 s of joining |
| `real-links.json --scale 0.1`, p99 saved and delivered, before any event | 70 machines | 268, 1,016 ms | 262, 910 ms |
| The same, reconnect wave | | 792, 3,853 | 340, 1,290 |
| The same, healing | | 3,319, 32,079 | 565, 11,284 |
| The same, saved in the partition | | 1,046 | 8,712 |

The 70-machine runs had the first scheduler alone, without relays or the corrections below. They miss every target in those rows.
Small writes waited 10 ms for their turn on the median host, so the steady tail is not the scheduler's. Over half of the hosts' connections
had a congestion window of 13 to 18 packets, which takes 100 ms over 44 KB. In a trace on one machine, the saves that waited in a
partition were those of devices with no host in reach.

In the simulation, a space that offers ten times its host's uplink clears its backlog within 1.25 times what the link needs, with under 2% of
copies repeated, and another space's writes arrive in 120 ms. That has not been measured on real processes.

## What went wrong

- **The pace ratcheted down.** Every queue that grew lowered the estimate a little, whoever's queue it was. In a wave one host fell to 1.5 Mbit/s
  and stayed there for 47 s. A model with a 60 ms sawtooth in the echoes' way used 7% of the uplink. Now slow growth can take the pace only
  to 80% of a trusted capacity, and a steeper fall is undone unless several readings agree. The model uses over 60%, and 49% with a 150 ms sawtooth.
- **Pauses to drain the router** cost a host that was also downloading a third of its uplink. They are now 200 ms apart at least.
- **Marks were spaced by the old capacity,** so a host that had been fast never had enough of them in a burst to notice that it was not.
- **A question overtook the item that it asked about,** when small messages could pass queued items. A channel's lanes now keep their order.
- **Skipping what is in flight** is wrong if the item went ahead of its own parts: the receiver drops it after 10 s. Such an item is sent again in its place.
- **A reader forgot an item once it had asked for it,** and called itself current while the item waited in a queue.

## Backlogs that came twice

A newcomer to a graph of 30,000 grants announced its heads to several hosts, and sent the records that it had so far back to those that did
not know it yet. Now it does neither until the run has ended. Only a peer that is not yet a witness waits so, or a member could delay a cut by feeding records.
A live write whose parents are in a backlog takes them out of it, where it used to wait 5 s and then get them twice.

Still repeated, in 30 s of healing at half of `real-links-small.json`: about 250 MB of items, and 130 MB of records for devices.
A host that lacks the same items as its side's other hosts still gets them from each host on the other side.

The estimate of the capacity has since been [replaced](estimate.md).
