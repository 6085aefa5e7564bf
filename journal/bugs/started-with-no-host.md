# A write took 14 s to be saved with every host down

A load run showed it, in a space of 200 people whose three hosts were frozen for 16 s.

## The cause

We first blamed calls that hang, and [reordered them](../neighbours.md#with-no-host-at-all) for no gain. A log of every dial then showed devices reaching colleagues 85 ms after they tried.
Of the 22 writes in the outage, 20 were saved within 1.5 s. The other two were by one device, which the workload had switched on 2 s after the hosts froze.
It reached its colleagues too. But a lease of a minute ends with a restart, so the gate let nothing out until a host was back. Killed hosts give the same.

`TestADeviceThatStartsWithEveryHostDownKeepsItsWritesUntilOneReturns` pins that.

## Why it stays

Take two histories. In one, the device was off for ten seconds and the hosts are down. In the other it was off for an hour, its clock has lost that hour, and a colleague who was removed meanwhile keeps it from the hosts.
It reads the same disk and clock in both, and that colleague can send it the same bytes. If it sends its write in the first it does so in the second, which breaks the promise of 60 s.

None of these was built:

| Option | Why not |
|---|---|
| Take a lease from a colleague | That may be the one who was removed |
| Have the colleague show a lease that the hosts signed | Only the device's clock could tell it from an old one |
| Keep a short lease over a restart | It rests on that clock too, costs a write every few seconds, and helps only a device that was off for under a minute |

An owner who would rather trust clocks can choose [a long lease](../../docs/reference/lease.md#a-long-lease).
