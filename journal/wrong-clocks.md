# Wrong clocks

## The problem

With a limit of 90 days, an owner's clock that was a year fast for a minute erased every superseded version, on every peer. So did a writer's that had been a year slow.
A search for every use of a wall clock or a signed date found the rest of the kind. Timers inside a process run on the monotonic clock, and were never at risk.

| Use | What one wrong clock did | Now |
|---|---|---|
| A limit on history, and thinning | Erased versions on every peer | Age is counted from when the device held the version, between two clocks |
| A grant's end date | One fast host revoked for good | It takes a second peer's word |
| Mailboxes and the outbox | Dropped every notice at a start | Time spent off expires none |
| Invitations | Closed or forgot all that were open | Closing takes a host's clock too, and a guest who was refused can try again |
| Abandoned parts, tombs, spent envelopes | Nothing: they count running time or epochs | Unchanged |
| How long a community peer has been down | Makes a short outage look long | Unchanged: a host that is replaced hands over first |

## How old is a version?

| Option | Why not, or why |
|---|---|
| Check only the present against the hosts | The writer's slow clock still makes its versions look old |
| Count the device's running time | Needs no other clock, but a laptop that is mostly off would take years to count 90 days |
| Hosts sign a date for each version | A signature on the path of every write, kept for good, and none for what is stored already |
| The device notes in its log by when it held all before (chosen) | One small entry a minute while versions come, thinned to about 500 for a year |

Only the last was built. A note takes the later of the device's clock and its hosts' median, and the present the earlier, so both must be wrong for a version to go early.
No note is made with no other clock in reach: the first draft trusted the device's own, and an owner who wrote offline with a slow clock lost those versions on coming back.
Thinning waits only ten minutes, so there a save's own date is believed up to two minutes before the note.
The price is that every error delays. A new device, and every device after the upgrade, counts from the day that it first held a version.

## Has the date come?

Devices do not tell hosts the time, since a clock's error would link a reporter's alias to their everyday key. They say only which end date has come.

"A majority of the hosts" does not do for a space with one host. "The host and any device" lets a guest who sets their clock back stay in while nobody else is online.
So a host whose own clock says that the date has come, and that hears neither agreement nor a denial by someone with nothing to gain, serves nobody and revokes nothing. That can be undone.

A lone host with a slow clock would never act, so the word of an owner's device and one more also does. Two mere members' does not, or they could end a colleague's access.
Any one member's word only stops the host sending to those whose time would be up, until another member denies it. See [the bug](bugs/R10-slow-lone-host.md).

## The rules in full

- **Old versions.** Hosts tell devices the time, and where there are none devices tell each other. A device notes by when it held each version, by the later of its own clock and its hosts' median.
  It counts the version's age up to the earlier of the two. The date that the author signed counts only for thinning typing, and then for two minutes at most.
- **End dates.** Members tell hosts which of the space's end dates have come. They tell the time only to a host whose clock is behind, and never under an alias. A host revokes a grant once its own clock and another member say so, unless more hosts deny it than agree. A device or a relay revokes nothing, but sends no content to someone whose date has come by its own clock.
  An owner's device and one more can stand in for its own clock. If its clock says so and nobody agrees, it serves the space only while a host, or a member who does not rely on that grant, denies it.
- **Invitations** are closed for good only when a host's clock agrees. **Notices** do not expire because of the time that a peer was off.
