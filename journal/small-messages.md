# Small messages

## The problem

The first run of `peak.json` used 21 of 32 cores for 8,400 deliveries a second. The profile was flat: no function of
ours stood out, and on hosts a third of the time was system calls and a seventh the scheduler. Working out the message
rates from the timers suggested about 45,000 a second, of which 11,000 carried an item:

| Message | Estimated rate | Why |
|---|---|---|
| Heartbeats | 13,000/s | Both ends of 15,000 connections, every 2 to 3 s |
| Hints | 8,000/s | One for nearly every delivery, since most spaces are quiet |
| Questions behind `replicated` | 6,000/s | Six messages and two fsyncs a write |

## What was done

- Only the end that expects pushes tests a connection, and a standby only every 15 s.
- A host that takes a write asks the other hosts about it unprompted. The questions and their receipts are unhurried:
  they wait up to 500 ms for other traffic, and cause no fsync of their own.
- A hint of an item that came from another host waits 450 ms longer for company.

`peak.json` for 20 s at 0 ms on one 32-core machine, seeds 1 to 3, run alternately:

| | Cores, hosts | Cores, devices | p99 delivered (ms) | p99 saved (ms) |
|---|---|---|---|---|
| Baseline | 8.4, 8.3, 8.3 | 12.8, 12.5, 12.5 | 17.0, 11.4, 10.5 | 102, 65.2, 14.4 |
| After | 6.1, 6.3, 6.2 | 10.6, 10.8, 10.7 | 8.8, 8.7, 8.7 | 31.5, 10.2, 10.0 |

The second row also opens a new manifest once instead of twice, and was measured with the first way of pinging below.
The saved times follow the disk's own fsync p99, which moved between 5 and 65 ms over these runs, so they show little.

## What failed

- **Hints after 1.2 s.** They would have batched far better, but the test of a link that is cut in one direction allows
  one second, which is the target. The delay went back to what fits.
- **Spreading a device's pings over its connections**, one interval for each connection that it has. After a common
  event all its connections fell silent together, so none was tested for 7 to 15 s. In `split.json` idle readers then
  took up to 11.7 s to get a write, and the no-centre check failed. Primaries are now tested every 2.5 s regardless.

## What was left

At three times the write rate the profile is still flat: signatures 14%, system calls 16%, allocation and collection
about 19% on devices. The disk gives out first. Every write is stored about twelve times on the one machine, which comes
to 250 to 300 MB/s, and fsync then takes 600 ms.
