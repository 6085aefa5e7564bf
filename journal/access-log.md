# When access changed, and keeping a space off a device

Two small decisions that belong together, because both had to add nothing to what hosts learn.
The losing options were reasoned about and not built, so they have no numbers.

## The time of a change

An admin needs to know who could read a document on a given day. Records have no times, because the rules have no clock.

| Option | For | Against |
|---|---|---|
| A time in each record | Exact, and free | Hosts read records, so each would hold a dated history of the newsroom. Old records would still have none |
| Each device notes when it first saw a record | No new data travels | A new or restored device knows nothing, and two admins give different answers |
| **The signer writes the time in a sealed note** | Hosts learn nothing new, and all admins agree | About 900 bytes for each change. Someone who leaves must write it first |

A record with no time lies between its neighbours in the graph. The list for a day then errs towards more people, and says so.

Two things were wrong at first. The list for a document left out its guests, who read a copy in another group. And every
new space warned of changes with no time, because its first hosts are added before it can hold a note. Hosts read nothing, so those no longer count.

A third showed later: a handover had no date, because its signer was out before the note was written. The note of one's own departure now goes first.
Letting the next admin note when it first saw the record was the other option, but that device may have been off for weeks.

## Keeping a space off a device

A setting on the device would not do: whoever holds the device can change it and fetch the space. So the device is
retired in that one space, which the rules already allowed, and the hosts enforce it. Nothing is ever revived,
so the device comes back with a new key (`device renew`).

An independent check found that a refused `device keep-off` said "done on this device" although no record had been made. That is fixed.
