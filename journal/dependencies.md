# Dependencies

A review found three libraries in places where they cost trust. The rule: such a library stays only for a measured gain
that matters on the main job, which is saving and delivering writes. All figures are from one busy 32-core machine.

## curve25519-voi: dropped

It decided which signatures are valid, and has had no change since 2023. Two builds that differed only in `identity.Verify`
were run in turn.

| | curve25519-voi | `crypto/ed25519` |
|---|---|---|
| One signature, 3 authors, µs (not run in turn) | 26.5 to 27.1 | 49.1 to 51.3 |
| One signature, 2,000 authors, µs (not run in turn) | 29.9 to 31.1 | 45.9 to 49.1 |
| Cold sync of 10,000 blobs, 30 to a document, s | 0.21 (0.17 to 0.46) | 0.20 (0.17 to 0.25) |
| The same, one to a document, s | 0.78 (0.67 to 0.82) | 0.66 (0.51 to 0.89) |
| One 11 KB edit, p50 in the first of those, ms | 2.65 (2.47 to 3.05) | 2.66 (2.38 to 2.80) |
| peak.json at `--scale 0.03`, CPU seconds of the whole run | 76.6; 81.0; 75.9 | 68.5; 74.4; 66.9 |

The cold syncs and edits are medians and ranges of five runs of `harborline-bench --parts pair`.

A signature is clearly faster with the library, and no whole job was. The standard library even used less CPU in all three
pairs of runs. Nothing explains that, and it always ran second, so it is taken as noise, which is then larger than the gain.
By [the earlier profile](signatures.md), the gain should be 3 to 5% of CPU at full peak. That was not measured again.

The verdicts do not change: every case of `internal/identity/testdata/edges.txt` passes as it is. The losing side is
still among the candidates in `experiments/signatures`.

## go-qrcode: replaced

It has had no change since 2020, and QR codes are no part of the main job. Invitations still need them.

| | Last release | Outcome |
|---|---|---|
| `skip2/go-qrcode` | None; last commit in 2020 | Dropped |
| `piglig/go-qr` 1.1.0 | May 2026 | Chosen: it imports only the standard library, and the executable is 8 KB smaller |
| `yeqown/go-qrcode` 2.3.0 | August 2026 | Not tried |

The chosen one has a decoder, so the test now reads a code back. No phone has scanned one from the new library.

## segmentio/encoding: out of the client

Whoever imported `client` got it, and its assembly, too. The client now decodes with `encoding/json`. By [the earlier figures](api.md#decoding),
that costs 3.5 µs for each event and 42 ms for a list of 20,000 documents. The peer still encodes events with it.
