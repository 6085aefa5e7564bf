# Faults that load runs showed, and their causes

Large runs failed several checks, and kept no histories. Each fault was looked for by reading the check and then the code, and forced in the simulation or on real peers.
So the causes below give the same symptom as those runs. That they were the cause there is likely, and not proven. No check was changed.

## A removed device heard of later records

`removal-ends-news` failed 747 times in one run. The simulation watched records and heads, and not the answers to "is this record confirmed?".
Once it searched every frame for the ID of a record outside the receiver's removal, 17 of 360 schedules failed, all on such an answer. Each time the device held that record already, and had named it first.

| Option | For | Against |
|---|---|---|
| Let the check excuse an ID that the receiver had named | No change to the product | The answer does say something: that the space holds the record now, and that it is confirmed. Anyone who comes by an ID could test it. The check would have to record what peers receive |
| Have the gate judge those answers like heads | One rule for all that names a record | A removed device must not wait for what it will never be told. If it holds a change of hosts that is beside its removal, it never learns that the change is confirmed, and hands over only to the hosts that it knew |

The second was chosen. The first guess, a race between a cut and a write that is under way, was wrong: `Recall` closes that gap.

## Access called current without a cut

There were three ways to it.

- A device counted on its standby host, whose link is tested only every 15 s. With the primary alive on the small side of a partition, nothing made it test the standby.
- A host that was cut off, or fetching records, still had its lease and said "catching up". Devices took that to mean that only content was missing.
- A cut waited behind thousands of other records. A sender said when items were late, and not when records were.

Announcing heads again would have told the receiver that it lacks records. But both ends hold back new records while they wait for the other's, and two such announcements that cross could wait for ever.
So it is a bit of the standing. That alone did not pass the test, since the queue was in the network and the bit waited in it too. Only the receiver can see such a queue, by the time that an echo takes.
Links that carry pushes are now pinged every 2.5 s even when they are busy, as idle ones always were.

## `honest-answers` in bursts

Three load runs with heavy bursts passed it, on a few hundred answers each. A simulated burst that asks every peer twice a second failed in 7 of 40 seeds.

| After | Seeds that fail |
|---|---|
| Nothing | 7 of 40 |
| Watching echoes, as above | 2 of 40 |
| Numbering comparisons | 0 of 60 |

A comparison that times out is begun again, and under load the first one still ends. One flag said "the one under way is too early", so the second late ending was believed.
Now every step carries both ends' counts of doubts. Reading turned up two more, which tests then forced:
a version that was dropped twice for want of its parent was not missed when the parent came, and the index of paths runs behind the store, so a path was denied just after it had arrived.

## A record that never spread

A relay enrolled a device that dialled it, if it knew the person and not yet the device. Nobody takes records from a relay, so it alone held that record, and the checker counts a relay as a member.

## `nothing-lost`

Three runs that were overloaded on purpose, with hosts on 12 Mbit/s, did not converge in the minute. Two failed `nothing-lost`, on readers that refused because they were still fetching. That is a matter of speed, and the check stays as it is.
But a peer that was late, cut off or offline answered "no such document" for an ID, and with no warning. It now says `unavailable`. A path still gets "not found, as of then", since nobody has told the asker that it exists.

## A second document at a path

A put waited 3 s for a catch-up, and only for the first one after a start. It now waits as a read does, and then refuses. Going ahead loses nothing, but leaves a conflict copy that nobody meant to make.
`create=true` is for a writer who means a new document, and does not wait. A device that is offline cannot know, and still makes the copy.

## Dialling

With five hosts that refuse, the simulation counted 229 dials a minute for sync, and the search for a home peer made up to ten every 2 s.
A longer backoff for each host would have made every heal slower. Taking turns costs one dial a second for up to six hosts, and a whole partition is seen to heal at the next turn.
One host that returns alone may wait 6 s, where it waited 2.

## Large items that came twice

Three hosts' answers queue on a device's own slow link. Each host in turn looked silent for 2 s, and its items were asked of another. A request is now left alone while other hosts' blobs keep coming.
At 0.5 Mbit/s, 5.6 MB took 157 s with 14 items repeated, and now takes 104 s with none. The link needs 90 s.

## What it costs a heal

A workload of 70 devices with a partition of 37 s ran before and after these changes, with three seeds, on five cores. Figures are p99 in s while it healed.

| Runs | Saved, before | Saved, after | Fully current, before | Fully current, after |
|---|---|---|---|---|
| Each heal alone | 0.2; 1.1; 0.4 | 0.4; 1.0; 0.3 | 2.2; 3.0; 2.0 | 3.0; 2.7; 1.3 |
| All six at once, with the tool 0.5 to 2.4 s late | 4.0; 8.5; never | 11.4; never; 12.7 | 13; 17; never | 18; never; never |

So there is no cost that shows with cores to spare. Without them the median save was slower in all three, and that is not traced. One of the crowded runs of the old code failed `honest-answers`, on a cut that was 17 s old.
