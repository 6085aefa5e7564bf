# Why new writes wait after a heal, and four changes that did not go in

## The problem

In [a tenth of the network](where-the-time-goes.md#again-at-a-tenth), writes of the heal's first 10 s took 11.6 s at the 99th percentile, to readers who were never cut off from their authors. The report says only that they were sent late.
We asked why, and then whether changes would shorten that tail. A tenth fills more than 32 cores in a heal, and the largest spaces do too, so both questions needed several machines.

Every request and send was logged with `experiments/heal/trace.patch`, in two runs with the load tool's own links and homes in memory.
One was a space of 220 people on 25 Mbit/s hosts, on one machine. The other was the tenth's partition and large removal, on ten machines of eight cores.

## What the logs show

1. **A write that is late once stays late.** After 300 ms it stops going first, and shares the uplink with a weight of 16. What another host lacks has 256, and that for each space.
   One host sent 74 Mbit/s to other hosts and 2 of new writes. Its largest space then stayed 6 to 8 s behind for ten seconds. Of the 45 writes in 847 that took over 2.5 s, 20 waited in a queue, for this cause or the third. Another 16 went to devices that we take to have been restarting.
2. **Community peers are sent much twice.** Of 885 MB of backlog between them, 271 were second copies. Devices got 1% twice. We did not find out why.
3. **A large removal sends hundreds of tiny items ahead of the feed.** After 3,000 grants were cut, one host pushed 473 items of under 1 KB, 22,000 times in all. We take them for vouches. Relays do not carry those, and a reader's feed waits until they have gone. One write waited 9.8 s.
4. **A missed write starves on a full relay.** What was asked for gets a turn after each late write, but a relay takes forwarded blobs for a push, which gets none. One waited 8 s, while 14 later writes passed it.
5. **A write that is missed on returning to the preferred host counts as backlog,** though after a failover it counts as new. Two such took 5.8 and 8.1 s.

## The changes

| | Does | By itself |
|---|---|---|
| **Turns** | Mends 4 and 5, and has large writes take turns with what was asked for | In the simulation, a missed write on a full relay took 1.75 s where it had not come in 16. Behind large writes it took 1 s at most, where the first mend alone left 2.75 to 16 s. But `TestNewWritesPassABacklogThoughTheyWereLateAlready` fails: 21 writes of 30 take over 3 s, and 20 with the first mend alone. We could not make a test show 5 |
| **Share** | Gives late writes of all spaces three quarters of what timely ones leave | Run only with Turns. The `heal` benchmark's p99 went from 320 to 236 ms and its backlog from 22.7 to 18.5 s, on one seed |
| **Half** | Holds what hosts lack, of all spaces together, to half | Run only with Turns |
| **Strain** | [The earlier rules](strain.md), but only while the space sends no backlog | Run only with Turns and Share |

Each cell below is one run, and counts the writes of up to 64 KiB that took over 2 s. In brackets is the share of CPU that the machines' hosts withheld.
The builds first took turns on groups of ten machines. The largest spaces' checks were stopped before their end.

| Workload, seed | Writes | Unchanged | Turns and Share | With Strain too |
|---|---|---|---|---|
| The tenth's heal, 8611 | 7,165 | 187 (17%) | 236 (25%) | |
| The tenth's heal, 8612 | 7,359 | 501 (25%) | 276 (20%) | |
| `largest-spaces-one-machine.json`, 7301 | 1,283 | 326 (15%) | 407 (20%) | 432 (12%) |
| The same, 7302 | 1,270 | 247 (12%) | 342 (18%) | 351 (21%) |

**In the heal, the better machines won both times. In the largest spaces, the changes lost both times,** even before any fault. We suspect that Share takes from large writes, on which small ones build.
We stopped the third round, and ran nine loads at once on the same 50 machines, so that all would meet the same hosts. The largest spaces ended before their partition. Both changed builds also had the first form of [the relay's fix](#a-relay-that-never-sends).

| Workload, seed | Writes | Unchanged | Turns | Turns and Half |
|---|---|---|---|---|
| The tenth's heal, 8621 | About 7,100 | 1,067 | 1,171 | 905 |
| The largest spaces, 7311 | 784 | 401 | 433 | 588 |
| The same, 7312 | 747 | 420 | 648 | 605 |

**That was a mistake of method.** Threads waited for a core half of the time, so these are runs under overload, and all were stopped before their checks had ended.
They still show something. On seed 7312 the unchanged build recovered, and both others stayed 100 s behind to the end. One of those failed `nothing-lost` five times, and the three cases that it printed were readers whose writes were still arriving.

## The choice

None goes in. The starving on relays is real, but it also shields a heal: readers then ask for much as urgent, and an equal turn for that halves what new writes get.
A fix must tell one missed write from a backlog that new writes build on. Half is the likeliest gain, and should be run by itself. The patches are in `experiments/heal` and `experiments/unfinished`.

## A relay that never sends

A host leaves a reader's blobs to its relay. If that answers tests and drops the blobs, and the space has one host, the reader asks again for ever. We saw five minutes of it in the simulation.
The first fix had a reader give up any relay that brought nothing for 10 to 25 s. That is common under overload, and may have caused the collapse above.
The second does so only if there is no other host to ask. It is `experiments/heal/barren-relay.patch`. [Another fix](bugs/relay-that-never-sends.md) went in.

## What was not traced

`no-centre` failed 2 and 22 times in the two whole runs of the unchanged largest spaces, at least once after a host was killed. We did not follow those writes. Nothing was tried for the largest spaces' backlog, which took 51 and 57 s there at the 99th percentile.
