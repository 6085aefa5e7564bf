# Wake-ups

## The problem

At the peak a delivery cost hosts nine times its floor, and 55 of their 75 system calls only slept and woke. Each link had a goroutine that wrote for it, and we took that for the cause.
An idle device with ten spaces woke 29 times a second.

The loads here are a sixth of `peak.json` (20 hosts, 450 devices, 154 writes a second, 14 readers of each) at a round trip of 40 ms, with the homes in memory.
The variants ran at the same time, each on its own cores of a quiet machine with 32. CPU is the processes' whole time, so it includes the load tool's delay line and its checker's hooks. A sleep is a voluntary context switch.

## Who wakes

System calls on the hosts, traced to their callers, fall into three kinds:

| Calls | Why Go makes them |
|---|---|
| `nanosleep` | A system call in an idle process wakes the runtime's monitor thread. It then sleeps 20 µs at a time until the process is idle again. Each timer wakes it too |
| `futex` and `epoll_pwait`, for each packet or timer | The thread that gets the event wakes a second one to look for more work. That finds none, and takes over the polling |
| The same, for each goroutine that is woken | This is the only kind that a link's writer adds. The second thread is mostly awake by then |

## What each change gains

Each cell has three runs. The third row includes the second.

| For each delivery | Hosts, µs | Their sleeps | Devices, µs | p99 delivered, ms |
|---|---|---|---|---|
| e1d391ae | 1,434; 1,385; 1,302 | 24.6; 25.6; 24.6 | 1,221; 1,165; 1,127 | 93; 90; 73 |
| Rounds | 1,414; 1,342; 1,351 | 23.7; 23.9; 24.9 | 1,227; 1,166; 1,163 | 77; 78; 77 |
| And unannounced calls | 1,276; 1,221; 1,153 | 17.2; 18.0; 17.9 | 1,204; 1,128; 1,073 | 93; 79; 65 |
| And `GOMAXPROCS=1`, which is not in the product | 1,069; 979; 953 | 12.9; 13.6; 13.5 | 876; 791; 786 | 305; 189; 215 |

In a fourth run, which counted system calls, hosts made 54, 52, 44 and 33.

**Rounds** (`replicate/pumps.go`). No link has a writer. The goroutine that has read a message collects for up to 16 links in one hold of the lock, and writes to each without waiting.
A link whose socket is full gets a goroutine until it has caught up. **By itself this saved no CPU at the peak,** so our guess was wrong. It saved 2 to 3% of the hosts' memory.

**Unannounced calls** (`wire/syscalls_linux.go`). A socket never blocks, so the scheduler need not hear of its reads and writes. That halves the monitor's naps, and saves hosts 9 to 15%.
The monitor also preempts, and polls for a process whose cores are all busy. So a stream that has brought 64 KiB without a pause is read in the usual way, which wakes it.

One writer now serves several links, so it must never wait for one. But TLS answers a request for a new key as it reads, under the lock that writers need, and a peer could ask and then read nothing.
So after the handshake TLS only writes to memory, and what it wrote by itself goes with the next frame.

## Rounds again, once calls were unannounced

These are of a later commit, which also has one `Progress` message for each link, and of another machine. The rows with rounds also have the two small changes below.
The hot space has 50 people in a burst of ten times its writes, with 12,500 deliveries a second.

| | Hosts, µs | Their memory, MB | Devices, µs | p99 delivered, ms |
|---|---|---|---|---|
| The peak, with a writer for each link | 1,413; 1,283; 1,144 | 2,813; 2,791; 2,787 | 1,287; 1,184; 1,033 | 129; 85; 74 |
| With rounds | 1,314; 1,130; 1,133 | 2,713; 2,720; 2,712 | 1,265; 1,102; 1,041 | 160; 83; 88 |
| And one processor on each host | 1,160; 982; 910 | 2,639; 2,601; 2,597 | 1,341; 1,114; 1,017 | 149; 89; 75 |
| The same, with the homes on a disk | 1,162; 1,110; 980 | 2,625; 2,600; 2,624 | 1,291; 1,212; 1,080 | 559; 98; 88 |
| The hot space, with a writer for each link | 198; 157; 140 | 956; 866; 847 | 542; 525; 481 | 122; 89; 78 |
| With rounds | 182; 139; 127 | 920; 833; 831 | 539; 503; 466 | 127; 88; 76 |

So rounds now save hosts 1 to 12% at the peak and 8 to 11% in the hot space, and were kept. No gain in p99 is shown, and at the peak it was worse in two runs of three. A wide space was not run.

## What was not taken

| Option | Why not |
|---|---|
| One loop that polls and reads all sockets | `crypto/tls` cannot be fed without blocking, and Go's poller cannot be shared. A thread of our own in `epoll_wait` is an announced call, which keeps the monitor awake. Not built |
| Frames from a pool | A decoded item keeps its frame, so only small ones could go back. All of the frame reader's own work is under 1% of a host's profile |
| One processor while the load is low | It would save hosts 12 to 20% more, and is the largest gain left here. But something must give the cores back within milliseconds of a burst, and the code sizes its parallel work by their number. Not built. The bad p99 of the first table is that of a hundred devices on one processor |
| Telling hosts of retirements | Nobody knows whom to tell: hosts poll for the spaces that none of the person's other devices has heard of. Home peers would have to learn who hosts whom, or all peers would have to gossip retirements, which any stranger can make without end. Any cap on those needs the poll behind it. The poll is four cards in 30 s, and stays |

## Connections

Dials in 10 s of a twelfth of `long-tail.json`, by their callers: 177 to look up cards, 94 for notices, 81 to hosts and 55 to home peers. The first two are anonymous, and two thirds of all.
One connection for several people would show that one sender asked about them all, so they cannot be pooled. But a grant's notice can use the connections that have just looked up the same person's card.
A grant now takes three in place of five, and its notice needs no handshake. A test shows that; the load was not counted again.

A quiet space already shares the one connection to each of its hosts.

## An idle device

A trace of one minute, with ten synced folders:

| What woke it | Before | Now, by design |
|---|---|---|
| The node's tick | 62 | The same |
| Frames from three hosts | 60 | Not counted again |
| The look for memory to release | 30 | 2, and after a collection |
| The looks for retirements to finish, for lost hosts and at the disk's room | 30, 12 and 12 | 12, on one beat |
| Pings of the home peer, and their answers | 22 | The same |
| Scans of the folders | 12 | The same |

Three runs of 120 s each, side by side on a busy machine. The new ones have all of this page and `Progress`, which were not measured apart.

| | Device: sleeps a second | CPU an hour, s | Host: sleeps a second | CPU an hour, s |
|---|---|---|---|---|
| e1d391ae | 27; 33; 23 | 4.6; 4.9; 4.0 | 85; 84; 84 | 13.1; 13.0; 13.6 |
| Now | 15; 16; 14 | 3.4; 3.0; 3.4 | 42; 44; 45 | 9.8; 10.5; 10.7 |
| With one processor, in one run | 12 | 2.8 | 35 | 7.3 |

**The aim of 3 a second is missed.** An event costs about five sleeps, so the tick alone is over it. The tick is how a node notices that it was suspended, and how it times its links for the 10 s promise.
It would have to become a deadline for each link, with suspension told by the boot clock alone.

## What limits a delivery now

Hosts are at seven to eight times their floor of 165 µs and devices at about six times theirs of 188, with the tool's share counted in. The aim was three. `long-tail.json` was not run beside the first version.
Of the hosts' profile, Go's scheduler is 20%, the tool's delay line with the socket writes 11%, handling messages 12%, signatures 9%, choosing what to send 7%, ticks 6%, garbage 6% and handshakes 4%.
The tool also writes a file for each frame that it traces, which wakes the monitor. With no delay line, hosts took 1,012 µs against 1,173, in one run. So what is left follows the number of packets and timers.
