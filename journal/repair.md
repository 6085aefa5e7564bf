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

## What is left

- A dismissed host hears of no later host. If all that it knew go before it has handed over, it says that it is needed until an owner adds it again.
  Telling it of its successors would tell it of every record since, which is what a dismissal is meant to end.
- An owner's dismissal that is signed offline also ends the hosts that the dismissed one helped to appoint meanwhile. `host remove` therefore waits to hear from a host first.
- Links, and notices that are already on their way, name the hosts of their day.
