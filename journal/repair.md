# Hosts that replace each other

## The problem

Only an owner's device could replace a host. With 9,000 spaces on 350 volunteers' machines, some space always has a dead host and an absent owner.
A second death then took the recovery code to mend. Nothing could empty a peer, and a new peer got only new spaces.

Retiring hosts by hand also lost data. A dismissed host let go once any two peers had its copy, which could be the next two to be dismissed, and it
said "in sync" while it held the last copy.

## Who may appoint a host

| Option | Verdict |
|---|---|
| Let admins do it | They are away too, and one stolen admin's laptop would choose who sees the records |
| The owner grants `hold` to spare peers beforehand | They see the records while idle, and a network whose 30 hosts are all replaced runs out of them |
| A host passes its own grant on, with `via` | Dismissing it would kill its successor, and one host would choose alone |
| Each host signs a nomination as a record | Three times the records, on every device |
| **One record with the approvals of most hosts, under a policy** | Chosen. The approvals are gathered over the hosts' own channels, so they pass the gate |

A policy that lists its candidates cannot name peers that join later, so by default it names the network. Each host asks the best-ranked peers itself,
and approves only one of the first three that are willing. A source's space does list them, because only its owner knows which peers to keep off.

The first draft said that no cut touches an appointment. A retired laptop could then backdate a policy and hosts of its own, and have those appoint a
live one. Now a cut of an approver reaches the appointments that it has not seen. A host's own resignation had to be left out of that, or any one
host could undo all that it had approved with one backdated record.

Whether the approvers are a majority was at first a matter of being well formed. But it depends on which cuts are void, and a record that stops being well
formed would break the graph. So a record with too few approvals stays, and does nothing.

## What the tests found

| Fault | Found by | Fix |
|---|---|---|
| Two majorities. An owner's dismissal crossed an appointment and ended it, so one side counted four hosts and the other five | Seed 15 of the fault schedule | The pending dismissal also counts the host that it ended |
| A host never renewed its lease with one that had been promoted on an open channel. It paused a minute after the third replacement | Destroying every host in turn | Renew when either end becomes a host |
| Three hosts proposed at once, each kept its word for itself, and none ever won | `turnover-small.json` | The higher key gives way |
| When a third of the network came back, the last few looked alone and were replaced: 51 spaces | The blackout in `tools/year` | Having gone down with many lasts ten minutes longer |
| A dismissed host left while a successor still needed its vote | Random orders of adding and dismissing | It is needed until one who stays has counted it |

A learner fetches as a device does, from one host at a time. That needed no new code, and each write comes to it once.

## How many hosts, and how long to wait

`go run ./tools/year` plays 350 peers and 9,000 spaces of 3,000 owners. Each peer is down 3% of the time, and 3% leave each month without notice.
Package `repair` decides the steps. The rest is assumed: outages are log-normal with a mean of 2 hours, a learner is filled at 2 MB/s, and nothing is moved for balance.
A space is **stuck** once half of its hosts have left for good. Waits are the usual and the urgent one. Times and counts are for one space.

| Hosts | Waits | Years with a space stuck | Stuck | Lost | Paused a year, mean | Worst | Recruits a year | Peers that saw it | GB a year to each peer |
|---|---|---|---|---|---|---|---|---|---|
| 3 | 24 h, 10 min | 1 of 5 | 1 | 0 | 1.3 h | 93 h | 330 | 9.1 | 1,886 |
| 3 | 24 h, 2 h | 4 of 5 | 5 | 0 | 8.4 h | 191 h | 90 | 8.0 | 517 |
| 5 | 6 h, 10 min | 0 of 5 | 0 | 0 | under 3 min | 7 h | 84 | 11.5 | 485 |
| **5** | **24 h, 10 min** | 0 of 5 | 0 | 0 | under 3 min | 9 h | 62 | 11.1 | 359 |
| 5 | 72 h, 10 min | 0 of 5 | 0 | 0 | under 3 min | 9 h | 62 | 11.0 | 356 |

Three hosts left a space stuck with either wait, and the short wait that nearly saves them copies 1.9 TB a year to each peer. Five cost two thirds more disk, and two
more copies of each write. I had guessed that one wait would do. Two are better, because most outages end by themselves, and only a second one makes the first matter.

A network of under 20 peers keeps three. It has far fewer sets of hosts that can fail, and five would leave it few spare peers. That line is a judgement, and was not simulated.

## Refilling a host with many spaces

A wiped host with 150,000 versions in 150 spaces got them twice. The guess was that each space's turn lapsed, since its share of the link was under the least pace of 16 KB/s.
That is so in the simulation, with 40 spaces on 4 Mbit/s. But mending it changed little for real processes, where the turns lapsed before the first item had come.
A profile of the receiver showed it 17% busy. The supplier was looking up each of a space's 1,000 archived versions by ID, under its lock, 60 ms for a space. It missed its pings, and the links were closed and made again.

| Three processes on three cores of a busy machine | Seconds | MB received, where one copy is 93 |
|---|---|---|
| Before | 35 | 183 |
| News on a link keeps all its turns | 33 to 49 | 166 to 191 |
| and a run that cannot be all in memory is scanned, not looked up | 12 | 93 |

Closing the channel of a holder whose turn lapses would make a lapse cheap. It was not built: with two sets on a slow path, each takeover would end the other's turn for ever.
So a supplier that brings nothing in its first 2 s is still joined by a second. The simulation shows that with 40 spaces on 1 Mbit/s, where the records alone take so long.

## Finding the hosts again

With repair, all of a space's hosts change within some months, and links and sleeping devices know only the old ones.

| Option | Verdict |
|---|---|
| Name the space to the best-ranked peers | Built, and removed. Every partition showed spaces' IDs to strangers |
| Hosts mail each member when they change | Mail expires, the member's home peers change too, and followers have no mailbox |
| Keep a sealed list of hosts under a hash of the ID | A new store to replicate and republish, which any former member could read and forge |
| Ask by a hash of the space's ID | Whoever has the ID could learn who hosts it, which the gate refuses to tell |
| Ask every peer for a public document by its ID | It tells 350 operators who reads what |
| **Ask "which of my spaces do you have?", or by two bytes of a public ID, and get fingerprints** | Chosen. It works for links that are already out |

## A removed peer, and hosts that it never knew

A host that came back after its replacement stayed "needed" for ever, and a removed device kept the space. I took that for one fault, and it was two.

It is sent its removal and that record's past, so it knows the hosts of that day. But it doubted those appointed while it was away, since only votes end such a doubt and a former member gets none.
It now goes by the approvals in the records, if only the hosts have changed the hosts. A stolen owner's device cannot make those.

If those hosts have all gone too, it must learn of their successors.

| Option | Verdict |
|---|---|
| Send it the records that appoint them, with their past | That is every record since, which is what a removal is meant to end |
| Recruit it again as a learner | A former host could choose when it sees the graph |
| Keep its copy, and call it unneeded once the successors answer | Built, and removed. They were filled from hosts that may never have had its last write |
| **Show it only the hosts' appointments, whose approvals it can check without their past** | Chosen. A majority's worth of present or former hosts could forge one, and would get ciphertext that they held already |

An owner's appointment cannot be shown so. It takes the hosts' votes to tell it from a thief's, and a vote can be read only with the records.

## Measured

Real processes on three cores of a busy machine, with a 40 ms round trip, hosts at 100 Mbit/s and a wait of 5 s. One run each. A repair is timed until a host has no space short of a copy, so it includes the wait.

| Run | Repair, median / worst | Without a majority | Checks |
|---|---|---|---|
| `turnover.json`'s 30 destructions, with 90 devices and 12 blobs a second | 9.6 s / 14.5 s | Never | All pass |
| 12 hosts, 8 destroyed and 4 drained, with 154 devices. Before former members believed the approvals | Not timed | Not timed | `exact-holdings` fails: a peer keeps a lost scope |
| The same, afterwards | 11.7 s / 16.1 s | Once, for 0.35 s | All pass |
| 6 hosts with 300 MB of documents and 100 blobs a second, two destroyed and one drained | 18 s / 22 s | Never | All pass |

In the last run, p99 was 226 ms saved and 387 delivered before any event, and 199 and 245 during the drain. The other runs were too short of CPU for their latencies to mean anything.

A new host could be the one to propose the old one's dismissal, and did not look at the space until its next review. In the simulation, half of the repairs took 30 s for that reason, and now take 3.5 to 6.5 s.

Hosts throttled to 1 Mbit/s on a short path delivered 28 times as slowly, and no signal moved. Their writes fitted the window, so the queue was in the kernel, where only echoes see it.
A slow reader's echoes are late too, so the signal is the delay that most peers see.

## What is left

- A removed device keeps its old copy for good if every host of the day of its removal is replaced before it comes back.
- An owner's dismissal that is signed offline also ends the hosts that the dismissed one helped to appoint meanwhile. `host remove` therefore waits to hear from a host first.
- A link to a space does not name its owner, whose ranking says where to ask. The asker tries its own and that of the link's maker.

## On separate machines

`turnover.json` ran once on 48 one-core machines, at `b3c69a3`, with seed 9205, and failed. The machines were starved before the first host was destroyed: the median write took 296 ms to save, and the tool's own schedule later slipped by 17 s at p99.
Only five machines wrote a summary within seven minutes of the load's end. On those, 46% of writes were never saved, hosts were without a majority ten times for up to 1.8 s, and five checks failed, `nothing-lost` among them.
So the run shows neither that repair keeps up at the peak rate, nor that nothing was lost. It needs two cores for each machine.
[Smaller runs that were starved too](bugs/M5-turnover-and-a-light-device.md) lost most of some spaces' hosts, and no saved write.
