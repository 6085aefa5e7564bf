# Backlogs from colleagues' devices

A crowd that catches up is bound by its hosts' uplinks, while the devices' own lie idle.

## The design

A neighbour is one more source in the receiver's table of missing blobs. The device already has each signed item from a host, so a neighbour can only send the right bytes or lose the connection.
It counts for nothing in freshness, leases, receipts or keys, and is asked for nothing that anyone waits for.

| Question | Chosen | Why not the other |
|---|---|---|
| Whom to call | The 32 or so devices that already announce an address in the space | A host could introduce all of them, but would then hand out addresses that their owners never gave |
| Who has what | Ask, and be refused. That costs 32 bytes and a round trip | Lists of holdings need upkeep |
| Devices that cannot be dialled | They lend to those whom they have called | Mapping ports and punching holes were not built |
| Light devices | They take no part | What they hold and fetch shows what their user reads |

A call shows the caller's address to a colleague. At first any device could call, which gave away addresses that had been shown only with no host in reach. Now only one that has announced its own does.
So in a space of over 32 devices, most take no part. The figures below are from before that rule, and overstate the gain in such spaces. The benchmarks still let every device call.

## Figures

These are [the simulation's benchmarks](delivery-benchmarks.md) with `-pool`, without and with `-neighbours`. Of 80 devices, 16 can be called. Each has an uplink of 10 Mbit/s. In `join`, 50 of them lack 20 MB, on five hosts.

| | Until all have the backlog, s | p99 delivered meanwhile, ms | p99 saved, ms |
|---|---|---|---|
| `join`, seeds 51 to 53, without | 17.4, 19.1, 28.6 | 209, 200, 227 | 114, 102, 182 |
| With | 14.9, 15.8, 14.4 | 277, 242, 296 | 211, 180, 165 |
| `heal`, seeds 41 to 43, without | 10.4, 12.3, 8.4 | 517, 498, 358 | 116, 176, 174 |
| With | 9.6, 11.7, 9.1 | 517, 511, 358 | 390, 460, 267 |

After those runs, a lender was made to rest for 3 s whenever its user writes. On seeds 41 and 42 of `heal`, p99 saved fell to 251 and 268, p99 delivered was 893 and 339, and the backlog took 11.0 and 11.8 s. Seed 51 of `join` took 15.3 s.

The aim for `join` was half the time, which one seed met. Relays already multiply the hosts' uplinks, and neighbours sent about a fifth of the bytes. A heal with a full pool gains nothing.

At first a lender served all its callers at once. Their windows together filled its router: p99 delivered was 472 in `join` and 769 and 474 in `heal`. With one at a time it was 277, 517 and 358, and the backlog came no later.
Each borrower fetches documents in an order of its own, so that newcomers have something for each other. That was not measured by itself.

## On real TCP

In `workloads/neighbours.json`, half of 30 devices return to three hosts of 30 Mbit/s, while people are let in and removed. All devices can be dialled.
The load tool ran it with `--rtt 40ms` on seeds 1 to 3. A build that never borrows ran at the same time, on the same three cores. Every check passed in all six runs.

| | Without | With |
|---|---|---|
| Until a device is current, median, s | 21.3, 18.6, 11.7 | 12.3, 16.6, 7.9 |
| p50 delivered after the return, ms | 2,100, 689, 268 | 565, 364, 250 |
| p99 saved then, ms | 696, 576, 178 | 189, 2,747, 247 |
| MB of backlog that devices sent | 0 | 46, 40, 39 |

On seeds 2 and 3, both builds counted three devices and a few writes as never, in equal numbers. One earlier run of seed 1 with neighbours, beside a run of 200 devices, counted eight writes so. We traced neither that nor the save of 2.7 s.

## With no host at all

Every device goes down one list of the members, eight at a time, and waits 700 ms for each lot. In a space of 200 with 40% online, a write waited 13.7 s for a colleague once the load tool had frozen the hosts.
Most members announce no address, and calls to them go through the same frozen peers. Those who have announced one are now called first.
In a simulated space of 100 with one such device, everyone has a write 2.1 s after five hosts fall silent, and did not within 3 s before.
**But the load run, played again, gained nothing.** Its slow write was by [a device that held no lease](bugs/started-with-no-host.md).

### Idle readers

A writer notices at once that its host is gone. An idle reader asked for an echo every 3 s, but often began to wait for an answer only a second later, with another ping. On a silent link the first is now the test.
These are 20 simulated freezes of a quiet space, and `TestUpkeep`:

| | Until everyone has a write, s | An idle device's packets a second |
|---|---|---|
| Before | 3.3 to 5.6 | 4.2 |
| **The echo is the test** | 2.4 to 4.7 | 4.2 |
| The same, every 2 s | 1.8 to 3.7 | 6.1 |
| Every second | 1.8 to 2.7 | 11.5 |

Only the last meets the aim of 3 s, and idle traffic is [over its own aim](quiet-spaces.md) already. The last two change only the period in `liveness.inspect`.
Calling colleagues before every host has been tried would save up to 0.7 s. It would also show them a device's address whenever one host fails, so we did not build it.

These are single load runs, without the device that had no lease. The later ones also have the ping that follows a lull in a busy space.

| Hosts | Slowest save, s | Slowest delivery, s |
|---|---|---|
| Frozen, before | 1.5 | 5.9 |
| Frozen | 1.6 | 3.5 |
| Frozen, while another run set up on the same cores | 2.2 | 6.7 |
| Killed | 2.1 | 2.5 |

The last two ran the checks, and passed all. `no-centre` asks nothing while most hosts are out of reach, so it does not test these waits.
