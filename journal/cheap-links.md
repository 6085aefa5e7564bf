# Cheaper links in the load tool, and a control

On capped links, a run spent much of its CPU on the tool. In a profile of 16 community peers on 25 Mbit/s, the links took over a third of the samples and Go's scheduler another third.
Each millisecond of a link was a piece, and each piece cost a timer, a goroutine and a write at the sender, and a read, a second timer and three wake-ups at the receiver.
And when a run was slow, nothing said whether the product, the tool or the machine was at fault.

## The links

| Option | For | Against |
|---|---|---|
| Longer pieces | One constant | A piece crosses each queue whole, so every hop gets slower than a real one |
| **Send at once, with each piece's time of arrival** | A write costs one system call, and a TLS record one timer. The pieces are as short as before | The downlink learns of pieces early and out of order |
| One poller in each process, which reads all its sockets every few milliseconds | No wake-up for each read | It needs Linux, a clock common to both ends, and sockets taken out of Go's own poller |
| One thread for each worker, on top of the second | About a sixth less CPU again | The median save was slower in three runs of three, by 17% to 240%. That was not traced |

The second was built, and the last was tried with `GOMAXPROCS=1`. A stamp says how soon a piece arrives, and not when, so it works between machines too.
The downlink has no goroutine: whoever looks at it first puts the pieces that have arrived through its queue, in order. Where one end has no link of the tool's, the sender still holds each piece until it is due.

Two things differ now. What has entered a peer's uplink queue still arrives if the peer is then killed, frozen or cut off, which is at most about 120 ms of data.
And a reader gets part of a TLS record up to 25 ms late, which only its count of received bytes can show.

## The control

`--control` plays the plan's timed writes over a fixed tree of relays for each space, in the same processes, over the same links and the product's TLS.
A relay passes on pieces of 8 KiB as they come, the root saves each write with one fsync, and a reader compares the bytes. It has no faults, backlogs, records or keys.
It is a plain design and not a bound: one root takes all of a space's writes, and a large write holds up the small ones behind it.

## Figures

The workload is `largest-spaces.json` cut down to 16 community peers, 400 devices and spaces of up to 66 people, with no events. Its links are four times slower, and it has 5.8 writes a second.
Runs lasted 20 s, at `--rtt 40ms`, on four cores of a busy machine. Old and new alternated. Each cell has seeds 1, 2 and 3.

| Run | Cores | Saved, p50 | Delivered, p50 | Delivered, p99 |
|---|---|---|---|---|
| The control, on the old links | 1.54, 1.76, 1.72 | 233, 238, 233 | 375, 432, 337 | 724, 1,621, 1,738 |
| The control, on the new | 0.76, 0.91, 0.75 | 231, 238, 235 | 387, 432, 357 | 746, 1,637, 1,687 |
| The product, on the old | 2.50, 2.63, 2.03 | 299, 270, 323 | 9,720, 2,038, 1,167 | never, 11,743, never |
| The product, on the new | 2.08, 1.89, 1.92 | 436, 279, 222 | 17,139, 2,802, 1,573 | never, 13,769, 7,579 |
| The same, with the links capped during set-up too | 1.82, 1.84, 2.01 | 207, 238, 330 | 436, 655, 391 | 1,621, 5,736, 1,329 |

The product's runs here ended 10 s after the load, without the checks, so "never" means not by then. Those of the last row were made afterwards, on a later commit.

The control takes half the CPU, and its times moved by 6% at most. A run of the product takes 5 to 28% less. Of what the control still uses, a third is Go's scheduler and a quarter is system calls.

## A wrong guess, and what it found

The product's median was worse on the new links in all three pairs, so we suspected the links. A fourth pair, on seed 1 again, went the other way: 10,014 on the old and 3,891 on the new.
In that pair each community peer logged what it took its uplink to be.

The tool leaves the links uncapped during set-up. So on links of 25 Mbit/s, all but one of the 32 began the load with an estimate between 53 and 1,088.
Most then only halved it now and then, and 21 were still above 40 ten seconds after the load. With the links capped from the start, all began between 23 and 26. That is the last row.

So a run on capped links measures how the product copes when every uplink suddenly becomes many times slower, and it copes badly. A real line can do that too, so the tool was left as it is.
Capping during set-up also took it from 30 s to about 70. The simulation's `cold` scenario starts with no estimate, and has a median like the last row's.
