# The lease, and one definition of current

## The problem

A host that was cut off served a revoked reader for 12 minutes and said "in sync". The cause was the same everywhere: a peer decided
once, after its start, that it had caught up, and never doubted it again. Eight definitions of "current" over nine flags had grown around that.
The load tool's `long-split.json` shows it: the released version sent under a cut 88.6 s after it was confirmed, and 2,587 of 8,339 answers were stale.

## How many voters

Each host is up 97% of the time. The share of the time in which no host delivers, from the real node in 60 simulated days (`BenchmarkAvailability`):

| Hosts | Outages of 1 minute | Of 10 minutes | No host up at all | Arithmetic, for long outages |
|---|---|---|---|---|
| 1 | 3.1% | 3.4% | 3.1 and 3.4% | 3% |
| 2 | 2.3% | 5.3% | 0.079 and 0.11% | 5.9% |
| 3 | 0.056% | 0.23% | 0.005 and 0.007% | 0.26% |
| 5 | 0.001% | 0.008% | none seen | 0.026% |

With three hosts the lease turns about 6 s of outage a day into 50 to 200 s. Two hosts are worse than one when outages are long.
Five voters would bring it back to what it was. Two more voters that keep no copy would do that without the storage, at the price of two
more operators who see the graph, and seven more connections between hosts. We did not build them: writes still save on any host during a pause, and a space that
grows gets five hosts anyway. The rows for five hosts rest on a handful of outages.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| How to renew | One `Renew` for a whole connection, answered behind the records, and sent with a ping | One for each space: a device in 500 spaces would send 50 a second |
| Changes of hosts | Each is confirmed by the hosts before it. Until then a majority must be one of every possible set, which has a closed form | Allowing one change at a time at the author: `host remove` must work offline, and two owners can act at once |
| An even split | Half, with the senior host, confirms a change of hosts | A strict majority: one host that added a second which never came could not remove it (seed 303) |
| Confirming for a device | Its host asks the others | Counting at the device: it would need a connection to every host |
| Where the length is kept | A record that no rule reads | A sealed note, which hosts cannot read; an item, which flows only under the lease that it sets |
| A reader's receipt | Does not save a write where there are hosts | Letting readers vouch: a demoted writer and any reader could then make a backdated edit current |
| A stall of a few seconds | Keep the connections and compare again | Closing them all, as before: a busy host dropped every device |
| Recognising a restore in place | An empty file with a random name, replaced after each cut, and the control file's two times | The time of last change alone: `rsync --inplace` without `-t` leaves it looking like a write |

## What failed

- The first version let an unleased device neither send nor receive, because a comparison needs digests from both sides. A device that has a lease now names its latest items instead.
- Long fault schedules found five ways to call a copy current wrongly: a full host that ignored hints, a full host that was never told of repairs,
  a half-filled host counted as empty, "made a moment ago" surviving a sleep, and both halves of four hosts.
- An independent check found more, most of them through an owner's retired laptop beside one cut-off host: it could lengthen the lease, appoint its own host, or
  override the majority. A longer lease and a new host now count only once confirmed, and the override takes the recovery key.
  It also found a vote that outlived its host's restore, and two ways for new hosts to wait for ever for a witness.
- The fix for one of its findings, a write saved on an unleased host and then set aside, let a revoked writer launder her invitee's edit by revoking him. The vouch now waits for the lease.
- A wrong guess: that a new host could be told from a wiped one by the age of the owner's lease. That fails for a space made offline, so the owner now says so.
- A receipt was taken to mean that a write counts. A host also gives one for a write that it keeps only for review. So a cut writer's peer now counts a receipt only once it has seen a vouch.
- A host forgot at a restart that it had yet to meet the earlier hosts. It now leaves a new host's record pending in its store until it has, which needs no new kind of entry.

## Idle traffic

Bytes a second, both ways, over three minutes, with 3 hosts, 2 devices and 16 spaces. The versions ran side by side, three times.

| | 0.2.0 | With the lease | With each renewal's answer held for the pong |
|---|---|---|---|
| A host | 249; 261; 248 | 303; 304; 293 | 298; 302; 301 |
| A device | 71; 69; 71 | 78; 77; 77 | 78; 77; 62, with one connection fewer |

The aim was 10% more at most, and hosts miss it. I guessed that renewals travelled in packets of their own, and joining them gained nothing, so it was not kept.
A connection between two hosts carries about 1,900 bytes a minute, where it carried 1,100, and two hosts often have two. Closing one would more than pay for the lease.
That was not built, since moving a space to the other connection stops its pushes for a comparison.

## Since then

A device that reached none of the hosts it knew believed a new host that said the change was confirmed. [Signed votes](late-cuts.md) closed that.

## First hosts and shorter leases, in full

A device that has not heard that the space has hosts, or of a shorter lease, serves by the old terms. So each device that was there before tells a host when it has heard.
Until all have, or the old lease has run out, the removal of anyone who was there before stays pending, and `revoke` names a device that it waits for.
A shorter lease also waits for each host, and for a host or a member that was put out under the old lease and may not know it. Removing a device that is waited for gives it up: it may then still pass on what it has. So may a former host, if the old lease was `none`. A relay serves for 60 s at most under any lease.
With one host, a retirement by someone who may not invite waits until an admin's device has it, since a restored host would not ask its maker.
If two leases were set apart, the shorter holds, and the longer counts as an old one.

A space whose lease is `none` judges like any other with hosts: its peers renew as usual, and only go on serving when they cannot.
