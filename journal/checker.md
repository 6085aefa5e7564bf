# The checker

The promises are about what must never happen, among thousands of peers that get killed, on machines that
cannot talk to a coordinator. The checker had to see every send without slowing the sends, trust the product
as little as possible, and be shown to notice. It was written apart from the product, by a model that wrote
none of the product's code. Figures are from a 32-core AMD EPYC machine that other work was also using.

## Judge afterwards, from a log in shared memory

| Option | For | Against |
|---|---|---|
| Judge each send inside the peer | No history to store | Puts a second rules engine inside the latency being measured; loses its findings in a kill |
| A buffered file | Simple | A kill loses the last events, which are the interesting ones |
| A `write` for each event | Survives a kill | A system call inside the peer's lock, for every record, item and send |
| **A memory-mapped log for each process** | Survives a kill; 126 ns an event | Unix only |

Only the last was built and measured. An event is 40 bytes and names things by the first 8 bytes of their IDs.
The bytes of a record or item are logged once a machine, with the help of a table that all processes map. The same
table remembers which item-and-payload pairs were already hashed and found intact, so a repeated send of a 6 KB
write costs 0.87 µs. That is about 9% of a core at 100,000 sends a second.

| Run | History | Converging and questioning | Drill | Replay |
|---|---|---|---|---|
| peak.json, 0 ms | 468 MB | 13 s | 18 s | 2.3 s |
| storm.json, 40 ms | not measured | 6.5 s | 29 s | 2.9 s |
| split.json, 0 ms | 784 MB, 14.8 million events | 13 s | 13 s | 8.1 s |

split.json is slowest because one space has most of the events, and a space is replayed on one goroutine.

## A model that is built differently

The product updates flags as each record arrives. A model built the same way would share its mistakes about
order, and recomputing from the set at every send would not cope with 30,000 grants. But whether one cut kills
one grant depends only on those two records and their pasts. So the model computes each grant's killers once for
the whole machine, and a peer's state is a bitset. One more peer taking in 30,000 grants and their cut costs 0.6 ms.

The model was written from a first draft of the rules before the product's evaluator existed, then brought in line with
docs/reference/rules.md in three places: relayed retires, a retire's `keep` not stopping a cascade, and stricter
well-formedness. The two then agreed on 3,000 random sets of up to 150 records (`go test ./load/check -tangles 3000`).

## Durability is observed

The audit hook offers "durable up to here", and the checker ignores it. It parses entry headers out of the bytes
that go through the file system, and credits an fsync only with the entries written before it began. The cost is
a second reader of the store's header layout. The planted bug `store-skips-fsync` is the case that the hook's word would miss.

A cut can land between the gate's decision and the write. The first plan was to have the gate mark each batch, and
to excuse sends decided under a second earlier. The product closed the gap instead, by ending a forbidden write before
it reports the cut, so the checker excuses nothing.

## Why there is a drill

Honest peers never ask for what they may not have, and peak.json has no faults, so from histories alone several
checks would pass on no evidence. The drill makes the cases. Each refusal is paired with a rightful request that
must succeed: otherwise a mistake in the hand-driven peer would look like a well-guarded host.

## Nothing lost, without listing anything

A machine cannot list its versions in 25 KB, and equal digests everywhere would not notice a write that everyone
lost. So the author's machine reports the sum of what it wrote, and holders the sum of what they hold. Writes
that were never confirmed are listed singly, and the merge tries their subsets. The sums are plain additions, which the
product must not use, because nothing in a run crafts collisions. This has run with three supervisors on one machine's
loopback addresses; that it can fail is shown only by unit tests.

## Leases and current answers, seen from outside

The checker could have asked the product when a cut was confirmed, or who held a lease. It would then share the product's
mistakes, so it reads neither. A cut is confirmed when fsyncs have covered it on more than half of the hosts at once,
and the hosts are those in the records that community peers had applied by then.

Who holds a lease cannot be seen: it depends on when a peer last renewed. For safety that does not matter, since no lease
outlasts the bound. For `no-centre` the checker demands half a lease after a majority was last in reach, and nothing after that.

A run of 20 s could never break a bound of 60 s, and would pass on no evidence. So the drill sets the shortest lease, 15 s,
and outlasts it. That made the smoke test 25 s longer. `long-split.json` tests the default. There commit 6bdd7a6 sent under
a cut 88.6 s after its confirmation, and 2,587 of its 8,339 answers lacked something. It marks no answer as old, so all counted as current.

An answer is judged by what was due when the question was asked, against what the peer held when it replied. Either
moment alone would blame it for a race.

## What went wrong

- The planted bug that never erases a lost scope passed every check. `blobs` stops listing a scope the moment that it is
  lost, so the list proved nothing about the disk. The checker now searches the peer's home for an item's signature.
- The outsider's probe first sent `Open` and `Heads` together, and on a loaded machine the real and the made-up space
  sometimes drew different replies. The peer answers both with one `Heads` if they arrive before it writes. The replies
  were not kept, so that cause comes from reading the code. The probe now waits for the first answer, and has not failed since.
- Two planted bugs (read flowing into groups, a flipped bit in decryption) were too blunt: the run's set-up failed before
  any check ran. Narrower ones replaced them.
- The first partition of the drill never healed. That was the load tool: an empty list of sides travelled as JSON `null`.
- A new kind of record was read as a grant without a level, and one run failed eight checks for it. An unknown kind now
  leaves every check "not checked", and a test fails until the model has it.
- The new `no-centre` at first demanded a save between writers with no host in reach, which is not promised. It failed three
  times on real links: an author with no host talks to two holders, both were readers, and a reader's receipt does not count.

## A save that nobody had given up

One run of `history.json` in 15 failed `nothing-lost`: 13 peers destroyed one item. Its histories were not kept. A workload with 30 kills in 28 s passed at first, because kills on
whole seconds fell between two saves. With the kills off the beat, five saves were destroyed that the workload had not given up. There were three ways to that, all in the load tool:

| Cause | Shown by | Fix |
|---|---|---|
| A kill cut off the answer to the next save, which the peer rightly took as saved | That run | The typist notes each save in a file first, and reports how it ended before it sweeps |
| The log of a restarted worker was read before its predecessor's | A run with only the first fix, and a test | Saves are given up once all logs have been read |
| Two stories on one device: one's sweep overtook the other's report | Reading only. 25 s of sweeping ten times a second did not force it | A device's saves and sweeps take turns |

The first failure passed `exact-holdings`, which the first two causes do not. That fits the third, and two of that workload's stories do share a device, but it is not proven.
Afterwards four runs with those kills, two of `history.json` and one of it as two machines passed `nothing-lost`.

The checker was not loosened. It now judges an order when its signer stores it, and not only when a peer carries it out, since typing on a save that was wrongly thinned gave it up in between.
On other machines only the author's own order excuses a version. The planted bug in thinning was missed in 2 of 6 runs of 8 s, at a load of over 100, so it runs with `history.json`, which caught it 5 times in 5.

## Exceptions, and the fates of a version that cannot be read

| Check | It fails when |
|---|---|
| `permitted-sends` | A peer sends something that its own records do not allow. A former member may also hand over to a host that a later roster in force names |
| `removal-ends-news` | A removed device is sent records from after its removal, which for a host is the roster that does without it. The hosts' lineage is not examined here, but in the simulation |
| `no-side-door` | A peer stores or serves content without the item that accounts for it. Only a host or a relay may pass on some of a write before it is stored, and never the last piece. A later piece goes only to a peer that was sent the first |

Every saved version that cannot be read fails `nothing-lost`, and the report says what has become of it. A copy is **whole** if the peer has the version, its ancestors, and all their blobs, epochs and records.

| Fate | Meaning |
|---|---|
| lost | No permitted peer has it whole |
| unknown | No peer is known to have it whole, and some [could not be counted](../docs/checks.md) |
| locked | No host that is up has its key for the reader, and no connected reader has that key |
| refused | The reader gave an error such as `not_found`, and did not say that it was behind |
| at risk | It is whole on fewer than two disks, or on no host that is up |
| late | It is whole on two disks and on a host that is up, and its key is in reach |

`--json` lists each under `check_details`, with what the hosts lack. If any is late or at risk, a run on one machine goes on asking until five minutes after healing, and says whether all arrived.

Every check above must pass. `permitted-sends` also fails if a parked peer sends more than records, and `no-centre` excuses an old peer only in a space that has the new record.
The run also fails if a parked peer says that it is in sync, if it is not in sync 60 s after its upgrade, or if any other peer's write or change fails.

- Fates need every machine's summary. They count every disk, unless its machine has heard of less than about a third of the scope's versions, or a version's author and one host have both lost their recordings.
