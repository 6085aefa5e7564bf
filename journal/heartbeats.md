# One heartbeat for each link, and silent standbys

## The problem

At the peak, three of a host's four messages carried no document, and [cost follows packets](lateness.md#what-a-redesign-should-do-first), since each wakes both ends.
`TestUpkeep` showed where they went. Of the 38 packets that the hosts sent for a write, 14 had the write. The rest were hints, answers to pings, receipts and renewals.
[The earlier attempts](upkeep.md) either broke the test of a path that fails one way, or saved messages and no packets.

## What was built

| In place of | Now |
|---|---|
| A ping and its pong every 3 s, from each end that expects pushes | A peer that has answered a renewal sends a `Progress` every 3 s for the next 15, or from 1.5 s on with other traffic. The listener pings only if one is overdue |
| Every host's hint to every other, within 0.7 s | A host that hears all the others and feeds no device says that it is spare. Its hints go in the next `Progress` |
| A comparison 20 to 40 s after each change | The two ends swap the set's sum in a `Progress`, and compare only if the sums differ |
| A question to each host for its receipt | Hosts confirm a push unasked |
| The standby's hint to each reader | 350 ms after a push, the primary asks its kernel which readers have acknowledged everything. It tells the standby in one `Reached`, and the standby drops their hints |
| A whole step of each space at each renewal | In a steady space, only the lease is worked out again |

**A beat has to show a queue,** as an echo did, or a peer behind a slow link would call old news current. So it says how long after the last renewal's answer it left.
The listener knows when it asked for that, and so how old the beat is, to within the clocks' drift over 15 s. If the renewal itself was slow, no beat counts, and the pings come back.

**A beat renews no lease.** It could, if the lease began at the question plus the time that the beat names. But that would trust a host's clock not to run fast, and the lease assumes only that none runs slow.

**The standby cannot simply be silent.** If only the way from the primary to one reader fails, that reader must hear from somebody else, or the primary must hear from the reader, within the second. Either is a packet for each delivery.
TCP already sends the second, and it wakes no program. Where a connection cannot tell, as through a tunnel or off Linux, the hints go as before. So they do for a reader over 175 ms away, whose acknowledgements may be a proxy's.

## What each step gains

These are counts from `go test ./sim -run 'TestUpkeep$' -v -seed N`, with seeds 1, 2 and 3. Each row adds to the row above. The p99 delivered is 50 ms in all nine runs.

| | Hosts' packets for a write | Their messages | An idle host's packets a second | An idle device's B/s; its packets a second |
|---|---|---|---|---|
| Before | 38.0, 39.1, 37.6 | 56.9, 58.4, 56.8 | 20.0, 20.7, 20.0 | 304, 249, 240; 4.2, 3.4, 3.3 |
| Beats, with spare hosts' hints and the sums, and receipts unasked | 29.9, 30.2, 29.4 | 44.6, 44.9, 43.7 | 14.9, 15.2, 14.9 | 211, 173, 160; 1.5, 1.3, 1.0 |
| Silent standbys | 26.6, 26.9, 26.4 | 38.3, 39.2, 38.1 | The same | The same |

The parts of the first step were measured only together. Unasked receipts save four messages a write and no packet.

| `TestCosts` | Peak: socket writes; messages; holds of the lock | Quiet: socket writes; allocations |
|---|---|---|
| Before | 4.97; 7.04; 145 | 150; 3,411 |
| Beats | 3.74; 5.94; 123 | 99; 2,915 |
| Silent standbys, and no step at a renewal | 3.16; 5.05; 116 | 99; 2,311 |

A quiet space has no hints, so the last fall in allocations is that of the renewals alone. Such a space still takes one step a minute, when its first lease would have ended.

**On real peers** the counts fell as much, and the CPU little. This is a sixth of `workloads/peak.json` at a round trip of 40 ms, on 32 cores with the homes in memory. The old and the new alternated, and every check passed.

| | Before | After |
|---|---|---|
| Hosts' twelve commonest messages, for a delivery | 6.2, 6.2, 6.2 | 4.2, 4.2, 4.2 |
| Of those, hints; comparisons; questions for receipts; pings and pongs; beats | 1.57; 0.72; 0.40; 0.65; 0 | 0.30; under 0.1; 0.11; 0.36; 0.47 |
| Hosts' cores | 3.45, 3.27, 2.95 | 2.97, 2.87, 2.86 |
| Devices' cores | 4.12, 3.89, 3.58 | 3.76, 3.56, 3.61 |
| Seconds that the machine's host withheld | 293, 160, 7 | 61, 71, 10 |

Only the last pair had a quiet machine, and there the hosts gained 3% and the devices nothing. So a gain in CPU is not shown.

## What it costs

- A host that is spare, and misses a push in silence, hears of it within 3.1 s in place of 0.7.
- An idle device whose own packets no longer reach its primary notices at its next renewal, within 14 s in place of 4.5. It still gets every write meanwhile, and its own are hedged as before.
- If a nearby proxy acknowledges for a reader, and then loses one of its connections and not the other, the reader waits for the overdue beat: 4.5 s in place of under one.
- A primary wakes once more for each batch of writes, to ask its kernel.

## What was missed, and why

**An idle device** uses 580 to 760 KB an hour in place of 860 to 1,090, against an aim of 100. In 11 spaces it has seven to ten primaries.
A cut-off host takes up to 4.5 s to notice, so for an answer to be under 10 s old each primary must be heard every 4.5 s or so. An empty TLS record is 22 bytes, so ten primaries need 180 KB an hour, with no renewal and before TCP's headers.
Only fewer links can get there, or an idle device that asks before it answers. That would put a round trip into every first read, and `status` could no longer say "in sync" unasked.

**2.5 messages a delivery.** Items, records, votes and their checks alone are 2.2 on the peak's workload. What is left beside them is receipts, beats, renewals, and the marks that measure the uplink.
Receipts between hosts could wait for the beat. They would then cost no packet, but a write would take 4 s to count as replicated, and a test allows 2.

**One signed receipt for a batch** was so already. A host that the others may replace signs each batch twice, since the two keys convince different judges.

## What the new timing showed

Any change of traffic makes every seeded test a fresh draw. These had passed by luck.

| Test | Cause | Seeds that pass, of 16: before; now |
|---|---|---|
| `TestADeadRelaysReadersWaitAboutHalfASecond` | A carrier's test was skipped if an earlier write had had an echo | 13; 16 |
| `TestAHostWithAFullUplinkListsAMissedWriteAtOnce` | The host has never measured its uplink, and pushes 3 s of copies into its router. Readers now ask for what they missed before they give up the carrier, which puts only the first few answers ahead of that | 7; 7 |
| `TestAWriteOutlivesTheReplacementOfTheCutOffHostThatSavedIt` | The host showed its receipts only to its own replacement, which never had its run key. That one now refers them to the others | Not counted |
| `TestAHostThatReachesOneFellowAgainWaitsForNoOldDialOfAnother` | A dial that began under 700 ms before the first success was waited for | Not counted |
| Fault schedule 107 | A fellow that was cut off before it had raised the channel's mode was never tested, and counted towards a majority | Not counted |
| Fault schedule 624 | A reader that still held a preview dropped its primary's marks, which a comparison had counted as on their way | Not counted |
| Fault schedule 173 | A date has one slack for all its readings. That of a long-unseen host excused the reading of another, and a write from after a removal counted. A slack of over a second now needs a lead beyond all drift. One slack for each reading would be exact, and changes a stored format | Not counted |

Two other fixes for the second made it worse. Sending a failed relay's readers only listings passed on no seed, since their blobs then stood ahead of the answers. Letting an asked listing pass the live writes passed on 3.

## Two waits in a row

Seed 2778, with a host that is rolled back, had a device call itself current 10.1 s after most hosts had a write. Its host had gone on for 4.1 s on the word of a fellow that had crashed, and was then cut off from the device.
Slow answers had made the device patient, so its ping had not yet failed, and it counted its news as old only 6.1 to 7.1 s after the host's last word. A device now does so after 4.5 to 5.5 s.
Shortening the patience itself was not tried, since it would make late devices change hosts. A host that had grown patient could still take 7 s, and a test then had the device current 10.8 s after the write.

**The age of a word is now apart from the test of the link.** `heartbeat.Word` dates each beat, echo and answer to a renewal by when it left, and it is old 4.9 s later, at an exact deadline and not at a tick.
That holds for a host as for a device, so the two waits make 9.8 s. An old word sends no ping and moves no reader. The same test's worst case fell to 7.6 s.

| Other design | Why it was not built |
|---|---|
| The word carries the age of the host's own | A new channel's first claim comes before any word, so the claim would need the age too |
| A host flags that its word is ageing, and its devices stop counting its beats | A message to every device each time that a host's fellows are late |
| Ping each second when answers are slow | Lateness would make work |

The price is paid under overload. These are two minutes of the simulation with every link's round trip raised from 40 ms, and a write each second. Each cell has the share of time that a reader was not current, and how often that changed.

| Round trip | Before | Any new word ends the doubt | Only one that will last until the next does |
|---|---|---|---|
| Up to 1.5 s | 0%; 0 | 0%; 0 | 0%; 0 |
| 1.8 s | 4%; 4 | 6%; 8 | 98%; 1 |
| 2.0 s | 20%; 22 | 6%; 94 | 100%; 1 |
| 2.4 s | 22%; 7 | 31%; 118 | 100%; 1 |
| 2.8 s | 30%; 16 | 56%; 68 | 100%; 1 |

The last was chosen, since each change of a host's state is a message to all its devices. At such delays the 10 s cannot be shown anyway.

Two things are outside the bound. A path whose shortest round trip is over 450 ms gets 4 s and two round trips, or it would never be current. And a write can wait in a sender's queue for 3 s behind words that are new, before the sender says so.
That would have to happen on top of both failures, and no run has shown it.

## The rules of a heartbeat

4. From then on, each pushes new records and items. Between 20 and 40 s after a scope has changed, they swap one hash of it in a [heartbeat](../docs/reference/protocol.md). Only a difference starts a comparison.

A peer that has answered a renewal of [the lease](../docs/reference/lease.md) sends a **heartbeat** every 3 s for the next 15 s. It goes with other traffic if it can. One serves all the spaces on a connection, so a quiet space costs no message.

- It says how long after that answer it was sent. So the listener can tell when it has waited in a queue, and then stops calling its copy current.
- If one is overdue, or a renewal goes unanswered, the listener tests the connection with a ping. A connection with no heartbeats is pinged after 2.5 s of silence.
- It renews no lease.
- It names the new items that a **spare** host should have had from another. A host is spare while it hears all the others and feeds no device. Any other host is told within 0.7 s.

The gate decides about each hash and each name in a heartbeat by the rules for content.

The primary tells the standby which devices have acknowledged its pushes, as TCP shows it on Linux, and those are sent no IDs. Any other gets them within 0.7 s.
