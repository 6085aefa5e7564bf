# One table of wants

## The problem

A receiver asked for things in four places: hinted items, missing parents, the blobs of bare items, and blobs that a reader waited for.
Each had its own patience and its own idea of whom to ask. Urgency was a flag of one hop, so it was lost whenever a write took another way.
Once "delivered" meant that every chunk is on the reader, an edit waited for the chunks that it kept, which were last in the backlog.

## What was built

`sync/wants` has a row for each missing item and each item's missing blobs. It has no clock and no I/O, and is tested by transcripts.
Blobs have four urgencies: a reader waits, a live write needs them, a current version needs them, and the rest.

- Which blobs a version keeps is sealed. So the node announces a version of a document that is not all here, and the vault names the items.
  A page that arrives may name more, so the walk is repeated then.
- A request that becomes urgent is raised where it is queued, also at a relay, and is not sent twice.
- A write of up to 1 MiB is live with its parts. The writer decides, since only it knows how much is to come.
- A host passes on as live what it was told of by a hint, whichever way it then came.
- A host sends a reader that was in step the listing of what it has just found missing. It used to wait for a comparison.
- History comes newest first, by rank.

## Numbers

From `sim/urgency_test.go`, in virtual time, in seconds. The first two columns have the same uplink scheduler.
The last has the one that presumes no rate, and the later rules below. Each is one run.

| Until every chunk is on the last reader | Before | The table | Now |
|---|---|---|---|
| 2 KB on 600 KB in parts, during a 40 MB join at 20 Mbit/s | 14.2 | 0.08 | 0.09 |
| The same, under pages | 14.2 | 1.03 | 0.51 |
| 2 KB on 60 missed versions, in a 10 MB heal, 6 readers | 1.14 | 0.36 | 0.45 |
| The same, 30 readers and 3 relays | 11.0 | 2.76 | 1.42 |
| A new 400 KB in that heal, 6 readers | 1.35 | 0.47 | 0.95 |
| The same, 30 readers and 3 relays | 4.05 | 2.76 | 1.00 |
| An edit behind 6,000 grants, which take 0.27 to cross | 0.53 | | 0.53 |
| The newest document after a reconnect; after a grant | 0.40; 0.52 | | 0.40; 0.59 |

In these heals the readers' host reaches the author's host a second after the third one. It used to spend 0.4 s of that on a gathered hint and on waiting for a push.
Now the host that is catching it up hints at once, and a host that lacks a link to another asks at once. A hinted write also stays urgent while it is parked: three readers of 30 took it for backlog.

The last two rows were not slow here. The simulation has no CPU time, and these spaces have idle hosts.

Changes that were measured alone:

| Change | Row | From | To |
|---|---|---|---|
| Listing repairs to readers, with the urgency of current versions | 60 versions, relays | 11.5 | 2.7 |
| Passing on as live what a host had to ask for | 400 KB, relays | 2.76 | 2.01 |
| A reader with a relay asks its primary first, whoever hinted | 60 versions, relays | 2.37 | 1.70 |
| Urgent blobs go to the quickest source, and hold back the others' backlog | Under pages | 5.1 | 0.51 |

## What failed

- Sending the first megabyte of every write as live. A light device got a megabyte of each import, and an edit on a 1 Mbit/s uplink missed its 600 ms.
- Counting urgent bytes against the other sources' windows. The source with the backlog had a far larger window, and its queue made the other's path yield.
- Following only the first holder's hint. The reader then never doubted a relay that dropped writes.
- Parts in pieces showed that an erasure left queued pieces to be sent, since only the last has an entry.

## The gap

`BenchmarkLargestSpace` still heals with a p90 of about 9 s, as before. In two traced heals the relays in use sent at their capacity for 6 to 10 s, over half of it live writes,
while one relay and often one host were idle. The backlog is about 2,000 Mbit over all readers, and all uplinks together have about 380 Mbit/s to spare, so the floor is over 5 s.
The slowest writes are those made before the hosts have met again, which become part of that backlog. Writes that keep the latest chunks need most of it.
No order of asking mends that. It takes more carriers while there is a backlog, or readers that serve each other.

The code is not smaller. `replicate` lost about 150 lines, and the table has about 770. Comparisons still push what they find,
so `expedite`, `Coming` and `Skip` remain. They can go once a comparison only adds rows.
