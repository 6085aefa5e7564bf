# A backlog leaves by all of a space's hosts

## The problem

On a quarter of the network, 99 devices in 100 were current 51 s after a heal, where the uplinks allow 20. The partition had left the largest space one host for 224 readers on 23 relays.
A relay took a backlog only from its readers' host, so that host owed 23 copies of it beside its live writes, while the other four had finished.

## The rule

A relay asks for each item of one host that has room, and a host may owe only as many as it has lately sent promptly.
What is urgent, or has been refused by another, is asked of the host that named it.
A host that keeps an item waiting far longer than another would loses it to that one, and is left alone for a while.

That is `carry.Orders`. A relay calls the other hosts only once its own has had no room, and lets them go 10 s after its last use for them. No message is new, and no reader moves.
A host that is cut off is given two items at most, and loses them after a second. A host of an earlier version refuses, and the relay asks its own.

A reader goes back to its usual host once that has been well for 10 to 40 s, and now for 10 to 13 s if it still has a backlog. So a host that flaps draws nobody sooner than it did. It used to go on asking the one that it had left, which no longer had a relay for it. Now it takes its requests along, and gives the new host 500 ms to name a relay.

## Measured

The simulation had 5 hosts, 36 relays and 240 readers on 16 Mbit/s, with 1.6 writes of 44 KB a second. One host and half of the rest were cut off for 40 s.
Cells are the seconds until 99% of the slower side were current. Each is one run, and a change sends a run down another path.

| | Seed 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Before | 19.8 | 35.8 | 45.8 | 41.2 |
| Relays ask all hosts, and move whatever is a second late | 13.0 | 21.2 | 27.4 | 12.9 |
| The slow host is also told to skip it, and readers take their requests along | 15.1 | 25.9 | 26.4 | 14.8 |
| **An item is moved once, unless its host is silent** | **15.7** | **24.4** | **26.4** | **14.6** |
| It is moved only if its host is silent | 14.1 | 26.5 | 30.5 | 19.0 |
| The third row, and readers with a backlog go back in 1 to 4 s | 11.7 | 18.9 | 13.9 | 14.5 |

On whole peers, with the study's `lopsided-heal.json` and seed 8, the lone host's side took 46.9 s before and 23.7 s with the second row. New writes there took 21.0 and 2.4 s at p99. The other side went from 13.6 to 19.0 s.

On seed 5 the lone host's side took 41.5 s with the fourth row, where the study had over 50. There, and on the slow seeds above, the relays were full and the hosts were not.
A lone host can feed only ten relays, so each has twelve readers, while others are two thirds idle. These rows add to the fourth:

| | Seed 1 | 2 | 3 | 4 | Whole peers, seed 5 |
|---|---|---|---|---|---|
| Readers with a backlog go back after 5 to 8 s | 13.0 | 26.1 | 14.6 | 14.3 | 41.9 |
| After 10 to 13 s | 14.3 | 20.7 | 17.5 | 14.4 | |
| They stay, and have the day's changes to the tree and against second copies | 12.9 | 20.1 | 24.7 | 12.8 | |
| **Those, and they go back after 10 to 13 s** | **12.8** | **18.8** | **16.5** | **12.9** | **40.8** |

With all of the day's changes, seed 8 took 21.0 s on the lone host's side and 19.9 s on the other, and passed all 19 checks. Seed 5 took 30.5 s. Before, 93 of its 360 devices were still behind when the run ended, 47 s after the heal.

The simulation's seeds 5 and 6 were first run at the end, also with all of the day's changes. In the second row nobody is cut off, and three readers in ten come back after 50 s.

| Seconds until 99% are current | Seed 5, before | After | Seed 6, before | After |
|---|---|---|---|---|
| A lopsided heal | 48.8 | 17.0 | 42.8 | 26.3 |
| A crowd returns | 28.0 | 12.9 | 16.0 | 12.7 |

New writes on the lone host's side still took 11 to 13 s at p99 in those heals, against 10 to 27. That was not traced.

## Many spaces, and second copies

Twelve spaces of 18 to 135 readers shared twelve uplinks of 40 Mbit/s in the simulation, and half of all peers were cut off for 35 s. That is one run of each of two seeds, with the day's changes against second copies too.
The time until 99% were current went from 33.7 to 26.3 s, and from 37.7 to 34.1. Nearly every uplink is now full until shortly before the end, so what is left to gain is what is sent twice:

| MB after the heal | Seed 1 | Seed 2 |
|---|---|---|
| First copies of the backlog, from community peers | 526 | 541 |
| Second copies, to devices | 24.1 | 21.4 |
| To hosts | 3.5 | 3.7 |
| To relays | 0.9 | 0.9 |

A copy counts here once it is begun, so these are upper bounds. Between hosts they are a seventh of the backlog, but under 1% of all that the heal sends, so we left them.
In the traces, a host sends the first items of a page right behind the `Coming` that names them, and the `Skip` is a round trip late. Others had been fetched as the parents of a new write.
A device gets a second copy mostly because it gives up a source after 10 s, or changes relays, while an item is half sent.

## What failed

- **Moving every late request.** An item of 214 KB takes over a second on a full uplink. Each host in turn began it and was told to skip it, for 10 s.
- **Going back in 1 to 4 s.** It gains in the simulation, because it happens to spread readers over more relays. On whole peers it gave 24.4 s against 23.7, and new writes took 5.7 s against 2.4.
  Readers that reach their usual host before that has their side's writes also upload them: 16 MB on one seed. `experiments/heal/return-early.patch` has it.

## What is left

On seed 5 of the whole peers, the relays in use were full while a third of the pool stayed idle. The tree is planned for live writes, and calls no relay for a backlog.
