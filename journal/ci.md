# Tests that a busy machine cannot fail, and costs that CI counts

CI took 36 minutes on 32 cores, in 55 stages that each held four cores. Its tests of whole peers waited by the real clock, and so failed when the machine was busy.
The README's test command took 19 minutes on two cores, and CI passed it only with a flag that a reader lacks. Nothing counted what a delivery costs.
All the figures here are from single runs on four cores of a busy machine. No whole run of CI was timed for this entry; `.ci/run` now prints a table of its stages.

## The seeds could not be made cheaper

A seed takes 5.5 s of CPU, so 3,000 take about nine minutes of the whole machine. The profile is flat: SHA-256 has 6%, signatures 6%, the archive's files 7% and allocating 15%.

| Tried, on three seeds | CPU time |
|---|---|
| As it is, twice | 16.9 and 20.2 s |
| Compiled with its own profile, twice | 16.7 and 22.4 s, after 3.7 minutes of CPU to compile |
| `GOGC=100`; no collection below 600 MiB | 20.7 s; 20.4 s |
| Temporary files in memory | 16.5 s |

None differs by more than two runs of the same program did, so none was kept.

## Two kinds of stage

A timed stage mostly waits, and an untimed one only computes. So the timed stages keep their four cores each, and the untimed ones run beneath them on all cores,
in the scheduler's idle class. The untimed stages, with 300 seeds, are `.ci/gate`. The long timed stages are split, so that none ends long after the rest.

More timed stages at once would also have filled the waits. We did not try that, since they would take CPU from each other at the moments when a timer runs.
The idle class does not shield a timed stage from a shared cache or a sibling hardware thread. For that reason the untimed stages [now come afterwards](chance-failures.md#what-was-not-done).

## Virtual time

`testnet.Virtual` runs a test in a `synctest` bubble, on `tools/memnet`. Such a test takes about 0.3 s of CPU, or 0.9 s under the race detector.
Of the first 185 that we tried, 180 passed 20 times in a row, one was too heavy to repeat, and four failed at once. None failed only now and then.

- **They run one after another.** The bubble leaves a process one processor under the race detector, which would starve any test in real time beside it. CI deals them over processes.
- **Three of the four failures were hangs.** Virtual time stands still while a goroutine waits for a `sync.Mutex`, and the aliases' mutex is held across waits. It is now an `await.Mutex`.
- **The machine's boot clock is real,** so a peer is given a virtual one.
- **Some that passed stay in real time.** In virtual time every request finds the network at rest, so a test of a race would pass and show nothing.
  A test that puts back a backup depends on the real dates of files.

## Counting costs

`TestCosts` plays five small scenarios. Messages, socket writes and fsyncs are seen from outside. Signatures, holds of the lock and versions opened
need a line each in the product, which is a load of one flag until a test starts the count.

With one seed, the wide space sent 2.20 to 2.61 messages for a delivery, and the quiet network 157 to 171 for a peer and minute, since keys decide who connects to whom.
A change that merely drew other keys could then fail a limit of 5%. So each figure is the mean of four seeds, which takes 26 s.

The simulation polls a node after every event, where a real one waits for signals, and it decodes every frame to check it. So its holds of the lock and its allocations
are higher than a real peer's. They are for comparing two versions. It has no TLS, no mesh and none of the jobs of `internal/app`, whose costs are not counted.

## Three simulations that did not replay

Two ranged over maps. The third was the same in 78 runs by itself, and another differed once in two runs of the whole suite. Both write several megabytes.
A write read as much as its buffer held, and the buffer came from a pool, so earlier tests and the collector could decide how much was cut at once. It now reads one window.
That is the cause by reading: neither test differed again when run alone, even before the change.

## More ways to run the tests

Both `.ci/gate` and `.ci/run` take a pattern, and then run only the stages whose names match. `.ci/stages timed` lists the stages that go by the real clock.
Each of those has four cores to itself. `.ci/stages untimed` lists the others, which share all the cores.

It then cannot fail because the machine is slow. A test of a race, a real socket, a synced folder or a restored backup needs real time.

| Where | What |
|---|---|
| `sim` | The protocol in a seeded simulation, with crashes and partitions. `.ci/seeds COUNT FIRST` plays more seeds. To replay one, run `go test ./sim -run TestFaultSchedules -first SEED -seeds 1 -frames -v`. With `-transcripts` each test prints a digest of its frames, to compare before and after a change |
| `TestDelivery` in `sim` | Benchmarks of delivery: `cold`, `burst`, `wave`, `heal`, `wide` and `grants`. `go test ./sim -run TestDelivery/heal -v -scale 1 -seed 2` takes under a minute and 4 GB. `-rate`, `-loss`, `-latest` and `-mixed` vary it |
| `e2e/known` | A script for each [known issue](../docs/known-issues.md) that has one. `.ci/known` plays them, and expects each to fail. With `--control` a script leaves its trigger out |
| `internal/ui/web/browser` | The web app in Chromium. It needs `-tags browser`. `-lag 200ms` delays its answers at random, to show races |
| `.ci/phone` | The phone app in Chromium and Firefox, against real hosts |
