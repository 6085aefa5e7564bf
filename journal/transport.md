# Transport: crypto/tls over TCP, with X25519 only

## The problem

Three targets pull on one layer: a core should relay 40,000 deliveries of 11 KB a second, a machine holds tens of thousands of
mostly idle connections, and an unchanged reconnect may cost 8 KB in all. A reconnect is several handshakes: a home peer, a host
and a standby at least.

Figures are from the benchmarks in `internal/net/wire`, on loopback on a shared 32-core AMD EPYC. [QUIC](quic.md) was measured between machines.

## Key exchange

| Option | Bytes, with a one-byte exchange | CPU, both ends | Three connections |
|---|---|---|---|
| Go's default, X25519MLKEM768 | 3,584 | 1.1 ms | 10.8 KB |
| X25519 | 1,312 | 0.7 to 0.9 ms | 3.9 KB |

The hybrid passes the budget before a word is said, so X25519 it is. The price is real: someone who records traffic today and breaks
X25519 later gets the envelopes, which are X25519 too. A hybrid here would stop an eavesdropper, though not someone who seizes a
host. To repeat the measurement, change `CurvePreferences` in `handshake.go`.

Session tickets are off. They are more bytes on every connection and more state on every device, and they link connections that
use throwaway keys.

## Writes

`tls.Conn` makes a system call for each 16 KiB record. `WriteFrames` gathers frames in a pooled buffer and corks the socket under
TLS, so up to 128 KiB leave in one call and an idle connection holds no write buffer.

| 11 KB frames in a write | Frames a second, both ends on one core (four runs) |
|---|---|
| 1 | 45,000 to 48,000 |
| 4 | 54,000 to 91,000 |
| 16 | 48,000 to 85,000 |

The high figures for batches come from the first run, and the low ones from three later runs; the machine's other load varied.
Sixteen was never better than four, which was not the expectation. The receiver still allocates each frame, and reads through
TLS's small buffer.

## Reads

A frame's header must not let a stranger allocate 4 MiB, and growing every large frame by doubling would copy it again. So a
connection may allocate at once as much as it has ever received, and doubles beyond that. In steady use that is one allocation a frame.

An idle end costs 9 KB, but 47 KB once it has received a large frame, because `crypto/tls` never shrinks its input buffer. That is
94 MB for a host with 2,000 connections. A record layer of our own would avoid it, and was rejected as home-made cryptography.

## Admission

- A cap for each address would refuse a newsroom behind one NAT, and every test on loopback. Instead any address may use three
  quarters of a table, and the rest is kept for addresses that hold few.
- A semaphore on handshakes would be held by clients that say nothing. The rate limit is taken after the hello has arrived and
  before any public-key work.
- With no protocol in common, TLS fails with a bare alert from an unproved server. Every version therefore offers one last ALPN
  name that means "we differ", and the error can say what to do.

## Protocols and names

Every connection is TCP with mutual TLS 1.3, and a peer's identity is its device key. One port serves three protocols, chosen by ALPN. `harborline-release` passes on [signed releases](../docs/operators/releases.md), between peers of any level.
`harborline-sync` is [the sync protocol](../docs/reference/protocol.md). `harborline-mesh` carries the directory and mail. A dial of a person's device names none, and means sync. Peers whose [levels](../docs/reference/upgrades.md) are too far apart report that one of them must upgrade: `status` names those that it dialled, and counts the devices of its spaces that called.

Each dial of a DNS name looks it up. If that takes over 250 ms or the nameserver fails, the dial uses the last answer, and the look-up goes on for the next dial.
If the machine has no route to an IPv4 address, or a public one is silent for a second, the dial looks up `ipv4only.arpa` to learn the network's NAT64 prefix, and goes through that.
