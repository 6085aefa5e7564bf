# Placing spaces by provider

## The problem

If a provider with 40% of the community peers goes, a third of the spaces on five random hosts lose their majority. They stop delivering, and cannot repair themselves.

## The choices

**The ranking is reordered, and repair does the rest.** No provider gets over a third of the first places. A host that this pushes out of its owner's six is misplaced, and repair already moved those at a gentle pace.
Repair also counts each provider's hosts when it recruits and dismisses, since three of the six can still share one.

**Only the best 18 are reordered.** Over the whole directory, one made-up name would put a peer into every space of a network that is otherwise on one provider.
With the window it reaches under four times its share of spaces and six times its share of mailboxes, which more keys would also buy. With 12, about one owner in 400 would have ten at a provider with 40%.

**A write-off names adverts, and not a provider or a time.** A peer that returns signs a new advert, so the signatures lapse with no clock and no second command. An expulsion would have been for ever.

**A device's standby is at another provider than its primary.** Without that, `TestAReadersPrimaryAndStandbyDoNotFailTogether` misses its 2 s.

## A year

`go run ./tools/year -provider-down 5000h` loses that provider for good in the middle of a year of 9,000 spaces.

| | Years | Stuck, each year | Lost, each year |
|---|---|---|---|
| `-blind` | 3 | 2,969 | 335 |
| The first version, `-write-off 1h` | 3 | 608 | 18 |
| As built | 1 | 60 | 2 |
| As built, `-write-off 1h` | 1 | 24 | 0 |

The first version did not count a host that was briefly down, so a third was recruited beside it. The 24 have not been traced. The model never rebalances, and three hosts that are left have none to spare.

## Under load

These are at 40 ms on three cores, well below the peak rate for each host. Every check passed. Times are p99 in ms.

| Workload and seed | First 5 s: saved; delivered | After that: saved; delivered | Else |
|---|---|---|---|
| `provider-lost.json`, 4711, twice, before the standby was moved | 287, 155; 343, 169 | 1,410, 901; 2,163, 1,369 | Written off after 13 s, and every space whole after 75 and 77 s |
| `outage.json`, 4713 | 305; 337 | 553; never | Another run shared its cores, and its last phase was starved |
| `return.json`, 4712 | | 158; never | A returning device read its first document in 361, and was current in 1,845 |

The aim after the first 5 s was 300 and 1,000, and is missed during the repair, when the tool itself lagged by up to 0.7 s.
"Never" is because 1 to 2% of the writes had a reader with no delivery event. They were the same number in both runs of one seed, and one came before any event. Those whose scope I identified were public documents. That was [a fault of the tool](hot-space.md#writes-that-were-never-delivered).

## Not built

Relays ignore providers, and the simulation's fault schedules have no outage of one.
