# TCP with BBR, and not QUIC

## The problem

Most connections are idle most of the time, and then carry one write of about 44 KB. TCP starts with 14 KB in flight, and by default
goes back to that after every pause. A write crosses two or three connections, so each extra round trip on a hop costs 80 to 120 ms of a
250 ms budget. Delay added above loopback hides all of this. QUIC promised no restart, better recovery from loss, and connections
that follow a phone to another network.

## The measurement

`experiments/transport` sends over TLS on the kernel's TCP and over quic-go 0.67, between two virtual machines with two cores and Linux 7.3.
The round trip was 40 ms, packets 1,500 bytes, and the sender capped at 100 Mbit/s. Loss is of the sender's packets. All kinds ran at the same time.

    transport serve :7000
    transport --connections 100 --writes 10 --idle 10s idle HOST:7000
    transport --connections 100 --idle 6s move HOST:7000
    transport --size 100000000 --writes 1 bulk HOST:7000

Times are p50 / p99 in ms, from the start of a 44 KB write until its receipt is back. The link alone needs 44.

| | Samples | TCP, cubic | TCP, BBR | QUIC |
|---|---|---|---|---|
| A connection's first write | 100 | 117 / 125 | 100 / 104 | 79 / 81 |
| Later writes, after 5 to 15 s idle | 1,000 | 118 / 123 | 58 / 70 | 47 / 53 |
| The same, with 1% loss | 1,000 | 120 / 410 | 60 / 142 | 80 / 165 |
| After 1.5 to 4.5 s idle | 1,000 | 118 / 124 | 58 / 70 | 47 / 53 |
| The same, with 1% loss | 1,000 | 121 / 405 | 61 / 219 | 87 / 163 |
| A write that starts with a change of network | 100 | 197 / 202 | 197 / 206 | 119 / 125 |
| The same, with 1% loss | 100 | 199 / 486 | 200 / 1,186 | 121 / 322 |

One run each:

| | TCP, cubic | TCP, BBR | QUIC |
|---|---|---|---|
| 100 MB on one connection, Mbit/s | 94 | 92 | 94 |
| 10 MB with 1% loss, Mbit/s | 3.6 | 48 | 4.4 |
| The sender's CPU-seconds for a GB, in the first of those | 0.7 | 2.3 | 20 |
| The receiver's | 18 | 12 | 32 |
| The sender's and the receiver's, on loopback on a busy machine | 2.0, 0.9 | 1.0, 0.9 | 5.3, 5.8 |

CPU time is the process's. It leaves out what the kernel does in interrupts, which flatters TCP's sender.

## What a program can set for itself

| Setting | Effect |
|---|---|
| `TCP_CONGESTION` = `bbr` | The table above. BBR keeps its window through a pause |
| `TCP_CONGESTION` = `reno` | The same as cubic |
| `TCP_RTO_MIN_US` = 50 ms, with `TCP_THIN_LINEAR_TIMEOUTS` | None without loss. With 1% loss, in three runs, cubic's p99 fell from about 407 to 276 to 317 ms. BBR's was 111 to 193 against 131 to 219, which is within the noise |

The restart itself is `tcp_slow_start_after_idle`, which only an administrator can turn off.

## The choice

TCP stays, and every socket asks for BBR. That one call gets 60 of the 71 ms that QUIC gains on a hop. With loss it beats QUIC at the median, and
is eleven times as fast for a backlog, since quic-go takes a loss for congestion as cubic does. QUIC costs the sender five to nine times BBR's CPU.
It also cannot pass through Tor, which sources use, so TCP would have had to stay beside it.

What is given up:

- **Where there is no BBR, QUIC would win by 70 ms a hop.** The call works only on Linux, where the module is loaded and allowed. Hosts send most hops, and run Linux.
  An author's first hop from macOS or Windows gets that system's TCP, which was not measured.
- A connection's first write is 20 ms slower, and a change of network 80 ms. The latter is only the transport: a peer that redials also
  opens its spaces again. Both sides were told of the change at once, and it was a new port on the same path.

QUIC was not put under the whole product. These are single connections on a link with room to spare.

## Wrong guesses

- That QUIC would be the better one under loss. Its tail is about BBR's, but its window shrinks with each loss and the median write needs a second round trip.
- That a shorter retransmission timeout would be the cheap fix. The cost is slow start, with no packet lost.
