# The API's bodies, and who announces an address

## Carrying content

An editor that shows live changes needs each version's new chunks with its event, and the load tool
reads about 100,000 such events a second on one machine. Three encodings of one event with an 11 KB
chunk, encoded and decoded once (`go test ./eventframing -bench . -cpu 1` in experiments/; three runs,
on a busy AMD EPYC):

| Encoding | Time for each event |
|---|---|
| JSON with the chunk in base64 | 136 to 155 µs |
| A JSON line, then the raw bytes | 6.2 to 7.4 µs |
| CBOR | 3.4 to 4.1 µs |

Base64 would cost 14 cores at that rate. CBOR is the fastest, by 3 µs. The JSON line was chosen, before
these figures were taken, because without chunks it is plain JSON lines that curl and jq can read, and
because the same form serves commits and imports. The figures gave no reason to change: a whole
delivery through the socket took about 130 µs, mostly system calls, decryption and garbage collection.

Three copies of each chunk made up 80% of the bytes allocated on that path. Reusing a buffer in the
peer's watcher and in the client took a commit read by 16 streams from 734 KB to 340 KB. The machine
was too busy to show whether the time fell.

A watcher's queue holds IDs only, and the watcher's own goroutine decrypts. So a reader that stalls
costs bounded memory and delays nothing else.

## Decoding

At peak, `encoding/json` took 2.9% of devices' CPU to decode events. One run each, on one busy core:

| Library | An event: encode / decode, µs | 20,000 documents: encode / decode, ms | Added to the executable |
|---|---|---|---|
| `encoding/json` | 0.70 / 4.10 | 13 / 49 | |
| `go-json-experiment/json` | 1.21 / 1.39 | 15 / 15 | Not measured |
| `goccy/go-json` | 0.20 / 0.51 | 7.2 / 8.2 | 2.4 MB |
| `segmentio/encoding` (chosen) | 0.34 / 0.58 | 4.2 / 7.3 | 0.26 MB |

An idle device has nearly all of the executable resident, which ruled out the fastest. The chosen one ignores `omitzero`, so it
encodes only events. At first the client also decoded with it. It now needs [only the standard library](dependencies.md).

## The client's transport

`http.Transport` passes each exchange through two goroutines of its own, and each hand-off can wake a thread. The client now
writes a small request and reads its answer on the caller's goroutine. `net/http` still formats and parses both, and still
carries uploads, which may be answered early. All that the client adds is a stack of idle connections. It needs no goroutine to
watch them, because a write to a Unix socket whose peer has gone fails at once, and is then safe to repeat.

One 11 KB edit until it is read on a second device, in µs. Three networks ran side by side on four cores and took turns, 1,000
edits each. All used the new decoder.

| Turns of | | Old peer, `http.Transport` | New peer, `http.Transport` | New peer and transport |
|---|---|---|---|---|
| One edit | p50 | 1,102, 1,268, 1,080 | 1,059, 1,223, 1,042 | 970, 1,094, 969 |
| | p99 | 2,176, 1,872, 1,861 | 2,089, 1,821, 1,743 | 1,967, 1,641, 1,620 |
| 50 edits | p50 | 954, 1,041, 884 | 971, 1,047, 850 | 898, 978, 796 |
| | p99 | 1,884, 1,715, 1,493 | 1,794, 1,692, 1,434 | 1,582, 1,550, 1,407 |

`harborline-bench --parts pair` cannot see a gain of that size. In twelve runs each, its p99 was 1.28 to 2.02 ms before and 1.42 to 2.12 after.

## Address hints

Devices find each other without a host through sealed notes, and every note goes to every reader. If
all n devices of a scope announced themselves, that would be n² deliveries: 2 billion for 45,000
devices. So only admins and a sample of about 32, drawn by hash, announce an address, and only scopes of
up to 500 devices carry every member's own name. The sizes are judgement, and were not measured.

## What failed

- Replacing a dead host by the directory's verdict alone. A device's copy of the directory ignores short
  outages, so it hears of a death late and may keep a stale one. The owner's device now probes a host that it doubts.
- Two hosts named by hand, with no bootstrap peer in common, never learned each other's address, and
  writes stayed saved and never replicated. The owner's device now passes their signed listings along.
- A removed device sometimes exported nothing (1 run in about 50 under load). The hand-over's receipt could
  mark the work saved before the export looked. What was unsaved is now noted at the moment of the loss.
