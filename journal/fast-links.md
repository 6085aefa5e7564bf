# Timing this version on fast links

We asked whether the peak rate is delivered as quickly as in the last release, and how a hot space compares with [the first version](baseline.md).
At the peak rate both versions miss the targets, and no gain is shown. In the hot space **this version is slower than the first.**

## Method

    go build ./cmd/harborline-load
    ./harborline-load run WORKLOAD --rtt 40ms --seed N --json

Each comparison had a fresh virtual machine with 32 AMD EPYC cores and 128 GiB, which ran nothing else. The commits took turns, the older first, on three fresh seeds. The workloads ran whole, with no warm-up, and no run is left out.
The machine's own host had other tenants. **Stolen** is how long the cores waited for it, summed over a whole run with its set-up and checks. It differs widely within a pair.

Each commit used its own load tool, so these runs do not isolate the product. The tools' links and checks differ, and so does their timing of the chunks that a write keeps from earlier ones.
e069707's tool does not wait for those. db50698's waits for the whole version that has them. Since c29c1cb5 the tool waits only for the parts that hold them, which can end a delivery sooner than db50698's would.

Times are median / p99 in ms, for writes up to 64 KiB. Missed targets are in bold. "Never" means that the write at that rank failed or did not arrive.

## The peak rate, against db50698

The workload is `workloads/peak.json`. The targets for p99 are 65 ms until saved and 130 until delivered. Every run passed all 19 checks.

| Seed | Commit | Saved | Delivered | The disk's fsync | Hosts: cores; GB | Devices: cores; GB | Whole run's CPU, s | Stolen, s |
|---|---|---|---|---|---|---|---|---|
| 73411 | db50698 | 61.4 / **769** | 53.9 / **205** | 1.6 / 403 | 11.8; 5.3 | 13.7; 9.2 | 4,738 | 62 |
| | 7b03f48c | 53.4 / **228** | 52.9 / **133** | 1.2 / 90 | 13.5; 5.9 | 12.3; 8.5 | 4,339 | 19 |
| 73412 | db50698 | 55.6 / **299** | 52.4 / **142** | 1.9 / 143 | 11.9; 5.1 | 12.8; 8.9 | 4,827 | 203 |
| | 7b03f48c | 56.7 / **290** | 53.4 / **146** | 1.3 / 144 | 13.4; 5.8 | 12.3; 8.5 | 4,315 | 50 |
| 73413 | db50698 | 2,296 / **15,671** | 262 / **43,238** | 445 / 1,654 | 11.7; 6.8 | 15.0; 10.2 | 5,219 | 756 |
| | 7b03f48c | 62.0 / **636** | 55.6 / **242** | 1.4 / 314 | 13.0; 6.2 | 12.8; 8.6 | 4,534 | 137 |

| In the order of the seeds | db50698 | 7b03f48c |
|---|---|---|
| Blobs saved a second, of about 4,000 | 3,979; 3,990; 3,650 | 3,996; 3,997; 3,996 |
| Writes never saved, of about 60,000 | 5; 0; 305 | 0; 0; 0 |
| Writes never delivered | 0; 0; 80 | 0; 0; 0 |
| The slowest save | Never; 6,594; never | 1,290; 6,464; 7,211 |
| p99 of the first document after a return (target 1,000) | 731; 491; **5,910** | 445; 458; 662 |
| The same, for devices that return together at the end | **3,739; 3,739; 11,284** | **2,858; 3,352; 3,891** |
| The same, after a grant | **3,221; 1,167; 32,079** | 986; **1,156; 2,614** |
| Convergence (target 10,000) | **14,762**; 6,400; **41,140** | 4,892; 6,726; **10,014** |

db50698 had three to six times as much stolen in every pair, so its worse runs say little about its code. On the one seed where the disk was equally quick, the two were alike.
In all but the collapsed run, the p99 until saved is 1.9 to 2.5 times the p99 of the one disk that all 3,024 peers share. We have not separated the queue that they cause from the other tenants' use of that disk.
Hosts use 11 to 14% more CPU than in db50698, and devices 4 to 15% less.

## A hot space, against e069707

[`hot-space.json`](hot-space.md) has 9 community peers, 800 devices, 150 spaces and 300 blobs a second, for 70 s. From 15 s to 45 s its space of 140 people gets ten times its writes, and at 30 s one of its hosts is killed for 12 s. Both tools took the file as it is.
The targets for p99, saved and delivered, are 65 and 130 ms when steady, 290 and 1,080 in the burst, and 1,000 and 2,000 after the kill.

| Seed | Commit | Steady: saved | Delivered | Burst: saved | Delivered | Host killed: saved | Delivered |
|---|---|---|---|---|---|---|---|
| 82651 | e069707 | 71.3 / **3,815** | 753 / **23,100** | 1,067 / **10,631** | 31,136 / **never** | 1,542 / **9,157** | Never / **never** |
| | 737079a7 | 63.2 / **14,616** | 77.2 / **never** | 137 / **22,872** | 25,265 / **never** | 343 / **3,065** | 49,209 / **never** |
| 82652 | e069707 | 45.1 / 52.9 | 45.5 / 74.9 | 50.3 / 124 | 55.6 / 169 | 50.8 / 96.1 | 56.1 / 105 |
| | 737079a7 | 46.5 / **88.7** | 47.4 / **1,738** | 57.8 / **875** | 77.9 / **8,887** | 58.4 / 140 | 88.7 / 279 |
| 82653 | e069707 | 45.1 / 50.8 | 45.5 / 73.4 | 49.3 / 107 | 53.9 / 132 | 48.8 / 74.9 | 51.8 / 83.6 |
| | 737079a7 | 46.0 / 58.4 | 46.9 / 92.3 | 55.6 / 185 | 67.1 / 415 | 58.4 / 123 | 69.9 / 164 |

| Seed | Commit | Failed checks | Of about 17,700 writes: never saved; never delivered | p99 of fsync | Hosts: cores; GB | Devices: cores; GB | Whole run's CPU, s | Stolen, s |
|---|---|---|---|---|---|---|---|---|
| 82651 | e069707 | **`no-centre`**, 5,869 times | 12; 4,863 | 89 | 3.8; 1.1 | 14.6; 6.4 | 1,854 | 920 |
| | 737079a7 | **`no-centre`**, 20,865 times | 107; 3,751 | 25 | 4.4; 1.3 | 14.1; 9.1 | 2,664 | 1,041 |
| 82652 | e069707 | None of 17 | 0; 0 | 4.6 | 2.8; 0.8 | 10.8; 3.9 | 1,478 | 4 |
| | 737079a7 | None of 19 | 0; 0 | 7.0 | 4.2; 1.1 | 13.3; 6.8 | 2,041 | 31 |
| 82653 | e069707 | None of 17 | 0; 0 | 4.8 | 2.8; 0.7 | 10.4; 3.5 | 1,461 | 6 |
| | 737079a7 | None of 19 | 0; 0 | 5.3 | 3.4; 1.0 | 12.3; 6.3 | 1,869 | 91 |

On the first seed the machine was starved, and both versions collapsed. `nothing-lost` and `exact-holdings` passed, and 737079a7 converged in **25 s**, against 3.

On the other two, e069707 met every target in the table, and 737079a7 was slower in every figure. During the load it used 19 to 28% more cores, and its devices about three quarters more memory. Its whole runs also include longer checks.
It had more stolen too, but that does not account for its 8.9 s in the burst of the second seed: the third had three times as much stolen, and met the targets. That tail has not been traced.
