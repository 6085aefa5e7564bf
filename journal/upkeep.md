# Messages that carry no document

## The problem

At the peak, three of a host's four messages carry no document. `go test ./sim -run 'TestUpkeep$' -v -seed N` shows the same.
It has 30 spaces of 10 or 11 people, each on five of 20 hosts, and 40 writes a second, of which a few spaces get most. Every write must reach every member and every host.
Bytes include what framing and TLS add. Nothing here was timed on real TCP, so the gain in CPU is not known.

## What gained

Both changes are in `experiments/upkeep/spare-hosts-and-unasked-receipts.patch`. They were measured before relays formed a tree, and with the tree they failed three tests.
[Heartbeats](heartbeats.md) later brought in the unasked receipts, and another form of the spare host.

The hosts' sums for each write, with seeds 1, 2 and 3. Each row adds one change to the row above. p99 delivered is 50 ms in all nine runs.

| | Messages | Packets | Hints | Questions for receipts |
|---|---|---|---|---|
| Before | 55.7, 56.6, 55.6 | 37.2, 38.2, 36.9 | 15.8, 16.4, 16.0 | 4.3 |
| Hints to spare hosts are kept back | 49.2, 49.8, 49.1 | 34.6, 35.2, 34.3 | 9.5, 9.9, 9.6 | 4.3 |
| Hosts confirm a push unasked | 45.4, 46.4, 45.7 | 34.4, 35.1, 34.4 | 9.5, 9.9, 9.6 | 0.3 |

Of what is left, 13.6 are items, 15.5 pings and renewals, and 5.9 receipts and dates. So 70% still carry no document.

**A spare host** hears all the others in time, and is no device's primary or standby. Its fellows keep the last 20 s of hints, and send them if it stops being spare.
If a push to it is lost in silence, it now gets the write when it notices the dead link, within 5 s in the test, and no longer within one.
Where devices spread over all the hosts, none is spare and nothing is gained.

**Receipts** were meant to become one count for each link. Here a link between hosts carries about 0.4 writes a second, so a count sent within half a second would seldom cover two. It was not built.
The question could simply go, since it was always asked. It had shared a packet with the push, so that saves messages and hardly a packet.

## What failed

Each ran with seed 1, on top of both changes. The first three are patches in `experiments/upkeep`.

| Option | Gain | Why not |
|---|---|---|
| A standby hints only while it misses a host | 38.9 messages, 30.0 packets | If only the way from a primary to one reader fails, all hosts still hear each other. `TestLosingThePrimaryCostsUnderASecond/mute` fails |
| No hints to a host that devices rely on either | 43.3 messages, 33.3 packets | By reasoning, if a primary falls silent halfway through its pushes, the standby's readers wait seconds more |
| After a heal, a host compares with one fellow at a time, and nobody names a backlog first | Would delete most of promises.go | 321 copies of 200 writes came, since questions for receipts made the host ask twice. With that mended, a restarted host called itself current without a write, in `TestAHostAddedInAPartitionDoesNotMakeTheMinorityCurrent`. That was not traced |
| A host answers a ping with its own, if that is half due | 19.8 packets a second for 19.9 on an idle host | No gain |
| A device prefers linked hosts from 2 links on, and not 32 | 301 B/s for 303 | No gain. It was not traced why |

## An idle device

One in 11 spaces uses 302, 247 and 238 B/s, and as much after these changes. The aim was 60.
I had guessed that quiet spaces sent messages of their own. They send none: all of it is pings and renewals, which already belong to the link. The device has seven to nine primaries.
Each costs 62 B for a ping every 3 s, and 82 B for a renewal every 10 s at most. Even one renewal every 10 s and no ping would be about 70 B/s with nine.
Nor is there much room in the 10 s for honest answers. A host takes up to 4.5 s to notice that it is cut off, and its device may lose it just before that and take as long again.
So only fewer links can get there, by placing one person's spaces on the same hosts.

## Later additions to the protocol

The first greeting had a bit for each type, and an answer. That took a reconnection with nothing missing to 157 bytes, over its limit of 100.
Now two bytes count the known types, and the answer is sent only if they differ. The limit had been met only because the standby's clock came just after the test's end, so that message lost an empty field.
