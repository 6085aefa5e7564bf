# Fetching a backlog, and answering meanwhile

## The same bytes from everyone

In split.json a returning device received up to 1.43 times the bytes allowed, and on 1,000 machines a new host received 110 to 220 MB/s. Traces of frames
showed why: a peer tells everyone that it talks to what it has, and each sends the whole difference.

| Option | Result |
|---|---|
| Ask everyone | 1.43 of the allowance, p99 |
| Ask one peer, and others only when it has failed | A peer that freezes in mid-transfer, or trickles, holds up everything. Not built |
| Split the backlog among peers | Needs a list of what is missing first, and so another round trip. Not built |
| **One goes first, for as long as it keeps a pace** | 0.98 |

Each figure is one run of seed 4. Other seeds still have a few devices about 2 MB over the allowance. The first guess was records that were on the wire when
the last document came, but one device was still as far over 15 s later. The cause is open.

Three faults came with it, each found later under load or by a reader who had not written it:

- A comparison that was passed over was not made up for, so news could wait up to 60 s for the routine one.
- Three members who answered nothing could pass the turn among themselves for ever. After two lapses nobody waits.
- Any live write kept an unanswered comparison alive, and both ends then passed over each other's. Two hosts stayed so for two minutes.

Two of its tests were also made to pass by giving them more time. Both had shown real delays of 4 s, when a host froze just after its first answer, or just
before a grant. A host that owes an answer is now pinged, as is the primary when a grant is made, and the tests have stricter bounds than at first.

## A frozen home peer

In storm.json a grant's first document took 4.1 to 4.5 s at p99. Each slow one was for a person whose home peer was the frozen host: the notice lay there until a ping failed.

| Option | Cost | Result |
|---|---|---|
| Ping every second | Five times the idle traffic of 60,000 devices, and still a wait | Not built |
| **A second link, for notices only** | One connection, 1.6 KB for each start, a ping every 40 s; a second peer sees the device's address | About 1 s |

## Answering in mid-fetch

Questions waited for a catch-up for 10 s after a start and 3 s after a grant, and were then answered from what had come. On a link of 100 KB/s that
gave the old text of a story, 10 documents of 102, and 99 people of 402. No load run had a link slow enough to show it.

| Option | Why not, or why |
|---|---|
| Answer, with a warning | A script cannot be relied on to look |
| Wait until it ends | A command could hang for an hour |
| Fetch the document that is asked for first | The best for `get`, and no help to `ls`. The protocol cannot ask for a document's heads |
| **Wait 10 s, and then refuse as `unavailable`** | No wrong answer. The price is that a long catch-up blocks reading in that space, except through a synced folder |

The harder part was knowing when a catch-up has ended. "In sync with someone" was wrong five times: with a host that had restarted and was itself fetching,
with a wiped host that had not yet found the others, with hosts that were all behind and vouched for each other, with another returning device, and never at all if the last comparison ended on a stalled link. A driver that
restores and wipes real processes together found most, and simulation the rest. The load tool asks its questions only after the faults, and so cannot.

The refusal lasts only while the backlog brings something every 10 s. Otherwise a full disk, which never finishes comparing, would lock a user out for good.

## The order of a backlog, and who sends it

3. The rest, which share what is left. Most goes to what another host lacks, then to relays, then to late and large writes, and least to backlogs and imports. A write that adds over 1 MiB counts as an import.

A device pulls its backlog in order of need. First come the keys and a **preview**, which is each document's latest version without its history.
Then come any [old keys](../docs/reference/documents.md), the list of all versions, the current content, and the content of old versions, each newest first. What someone is reading goes ahead of all that, and then what a new write keeps of earlier versions.

The device asks one peer for each item's blobs, and lets each peer owe only a fraction of a second's worth. So the quickest send the most.

- **Relays.** Asked for recent blobs, the primary has the reader's relay send them from its cache. For 4 s the reader asks no other host, which would have to send each of a crowd its own copy.
- **[Neighbours](../docs/reporters/devices.md).** With over 1 MiB left after a second, a device calls up to four colleagues' devices directly. They exchange only records and blobs, which each checks against the items that it has from a host. A host takes over what becomes urgent, or is left at the end.
- **Between hosts.** A host that was cut off compares with every other. Each names what it is about to send, and is told to skip what another has named. Peers also tell that host of each large item that they have got another way, so that it does not send a second copy.
