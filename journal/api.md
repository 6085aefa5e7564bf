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
