# CPU for each delivery, and the node's lock

## The problem

`peak.json` took about twice the CPU-seconds of 0.3.0 on eight cores, and did not finish. And hosts of large spaces had been seen to hold the node's lock for 260 ms.

All figures here are single runs on three cores of a busy machine, where the same run varied by a third in CPU time. So the gains are given in messages and in profiles' shares, which hardly varied.
Messages were counted in `gate.Port.admit`, and holds of the lock by the thread's CPU clock, both with a build overlay.

## Where the CPU went

The whole of `peak.json` needs about 15 cores in either version: a tenth of it takes 1.6, against 1.4 for 0.3.0. So eight cores measure an overload.
At the same ratio (`--scale 0.375` on three cores) neither version had recovered a minute after the load. Devices that find every host slow dial each other, and handshakes were an eighth of their profile. That feeds itself, and is not fixed.

The steady profile is flat: system calls are 29% of a host's, and signature checks 8%. Signing dated receipts is 1%, and votes less. What had grown was the number of small messages, each with a system call and a wake-up at both ends.
With 6 hosts, 300 devices, 400 spaces and 100 writes a second:

| | 0.3.0 | Before | Now |
|---|---|---|---|
| Hosts' socket writes in 20 s of load | 58,152 | 88,661 | 72,756 |
| Hosts' `Compare` messages in set-up | 70,090 | 367,288 | 39,830 |

## What each change gained

| Finding | Change | Gain by itself |
|---|---|---|
| Two hosts without a witness each passed over the other's start of a comparison, and sent their own instead, up to 100,000 times a second | A start that was made instead is answered | The second row above |
| Each crowded space asked each host for its load every second, in a write of its own | Routine questions wait for other traffic | The first row above |
| To name a space's people, `status` and `can` described every grant, and compared each with all the others of its person, under the lock | `EverGranted` answers for most people, and grants with the same terms are not compared | Holds of 250 to 270 ms on devices among 30,000 grants. That work fell from 17.2 to 0.2 CPU-seconds in a run |
| A device's repeated question for a key had up to twenty readers seal another envelope, though the first was only late | It says whether it has one that does not open | In the simulation, none for 5 s of questions. Such envelopes were 40% of the sealing in an overloaded space of 480 devices |
| The gate worked out a former member's removal once for each record | Once for each frame | It was 3% of a host's CPU in a cascade. Not measured again |
| Every host asked whether it was a learner, with every write to a link | Only a peer that is no host asks | It was 2% of a host's CPU in an overload. Not measured again |

On hosts, the longest hold in a cascade of 30,000 grants and its heal, with 181 devices, was 40 ms of CPU: taking the cut, and finding each connected device's removal. The next longest kind was 9 ms.
By the wall clock, hosts held it for 200 ms and more in runs whose cores were full, most likely while they waited for one.

## Wrong guesses

- That votes and receipts cost the CPU.
- That an uplink which was never found full was planned as too small. Giving it more changed no count. On loopback with busy cores the gauge *does* find it full, at 12 to 91 Mbit/s, because it takes a wait for the CPU for a queue. Hosts then pace, ping and hand out readers.
  With the gauge corrected, the small run takes 2.0 cores against 1.95 for 0.3.0, and its set-up 28 s against 26. Hosts still make a quarter more writes, and half of the CPU for each delivery is far off.

## What is left

- The dialling in an overload.
- A device measures its primary's link every few seconds, so that it cannot call a delayed copy current. That is nearly four times the pings of 0.3.0.
- A writer that lacks the key of the clean epoch makes another, with an envelope for every reader. So late keys make more keys. In the simulation, with 360 readers and idle cores, a removal made one epoch. The overloaded run sealed about ten times what its removals needed.
- All but the last 256 envelopes of an epoch go as bulk. Sending all as live writes cut the questions for keys from 264 to 4 in the simulation, and p90 delivered from 435 to 338 ms. That was one removal, and the cost to the maker's own saves was not measured, so it was not taken.

## Pieces without their first

Large runs left 14 checks undecided, because the recorder met a later piece of a version and had not seen the first. The first guess was that it had forgotten it, and its memory was enlarged.
But the product could send such a piece. A change of mode drops what is queued, and later pieces are still queued. Only the head of a lane was checked for that, so one that shared a turn with another item left.
Every piece is now checked as it is offered. The recorder keeps first pieces for the peer's life, by receiver, and fails a piece that has none.

## Against 0.3.0, on a quiet machine

`peak.json --scale 0.3 --duration 15s` on 32 cores, three runs each, by turns and on fresh seeds. Each version ran with its own load tool, and passed every check.

| | 0.3.0 | `0a90783` |
|---|---|---|
| p99 saved, ms | 6.48, 6.67, 6.61 | 7.16, 8.39, 7.16 |
| p99 delivered, ms | 6.35, 6.23, 6.48 | 7.23, 7.98, 6.95 |
| Hosts' cores | 1.92, 2.00, 1.99 | 2.45, 2.48, 2.30 |
| Devices' cores | 3.52, 3.74, 3.77 | 3.90, 4.00, 3.79 |

So it is slower in every run, and the aim of half of 0.2.0's CPU is far off.

Against 0.2.0 the same way, with the whole of `peak.json` for 20 s:

| | 0.2.0 | `f358a5c` |
|---|---|---|
| p99 saved, ms | 19.5, 11.1, 19.7 | 49.8, 20.5, 25.1 |
| p99 delivered, ms | 15.2, 9.4, 8.2 | 36.6, 20.8, 24.1 |
| Hosts' cores | 6.4, 6.0, 5.7 | 12.4, 11.3, 11.8 |
| Devices' cores | 10.8, 10.3, 9.8 | 12.0, 11.6, 11.8 |

Hosts take twice the CPU. A network of 24 gives each space five hosts, where 0.2.0 gave three, and the run with seven did not pay that. How much of the gap it explains was not measured.
