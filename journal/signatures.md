# Signatures

## The problem

Verifying Ed25519 was 10 to 12% of all CPU at peak, 37% of a cold sync of small documents, and nearly all of a
new member's load of a graph. Two things bind any change. Libraries disagree about signatures that no honest
signer makes, and a member who got one such record accepted by half the peers would split the space for good.
And an idle device had 0.6 MB of its 30 left.

## Libraries

`go -C experiments/signatures run .`, five rounds in turn on a busy AMD EPYC. Its 19,968 edge cases have keys and R of small
order, of mixed order, off the curve and in non-canonical form, and S beyond the group's order. The standard library accepts 168.

| Library | µs, best to worst round | Edge cases judged otherwise |
|---|---|---|
| `crypto/ed25519`, Go 1.26 | 36.4 to 42.8 | |
| circl 1.6.5 | 34.7 to 41.5 | 54 |
| ed25519consensus 0.2.0 | 37.3 to 38.3 | 1,912 |
| **curve25519-voi, compatible mode** | 25.7 to 27.8 | 0 |
| **The same, with an expanded key** | 22.4 to 25.6 | 0 |
| curve25519-voi, cofactored, with an expanded key | 20.9 to 24.7 | 1,912 |
| curve25519-voi, cofactored, in batches of 64 | 14.4 to 17.4 | 1,912 |

Batches are the fastest, but exist only for the cofactored equation, so they would take a new rule set.
The gain comes from AVX2. With `GODEBUG=cpu.avx2=off` the standard library took 36.5 to 39.7 µs and the two compatible
rows 34.6 to 36.0 and 31.1 to 32.8. With `-tags purego` they took 39.1 to 46.0, 38.9 to 39.1 and 34.5 to 36.3. No Arm machine was measured.

## What curve25519-voi cost

| | Without | With it, and both caches |
|---|---|---|
| Resident kB of a lone device, 5 s after its first write; five runs each, side by side | 26,036 to 26,200, median 26,056 | 26,004 to 26,284, median 26,192 |
| Start-up, by `GODEBUG=inittrace=1` | | 0.14 ms more, and 96 KB allocated |
| Stripped binary, with the library alone | 24.68 MB | 24.85 MB |

Full caches would add about 0.13 MB. The idle figure after a cold sync, which is the one with the budget, was not measured again.

It was adopted for `identity.Verify` alone. Signing, TLS and the signatures of public documents stay with the standard library.
Against it: its last commit is from September 2023, and it has no tagged release.

**It has since been dropped, with the cache of keys**: see [dependencies](dependencies.md). The tests of `identity` still keep 608 edge
cases with their verdicts, so a change in the standard library would show. The cache of chains stays.

## Caches

`go test -bench . ./internal/identity`, three alternating runs.

| µs for each signature | 3 authors | 2,000 authors in turn |
|---|---|---|
| Standard library | 33.5 to 33.9 | 34.2 to 37.0 |
| Expand every key | 20.6 to 21.1 | 25.8 to 26.4, and 1.5 KB of garbage |
| **Expand a key that is missed twice running** | 20.6 to 20.9 | 24.4 to 24.8 |

Expanding every key was the first design. It loses on a host, which meets more authors than the 64 places hold.

A device's chain arrives with each connection, card and space. In one `harborline demo`, 131 of 201 verifications of a chain
repeated one by the same process. A peer now keeps the hashes of up to 1,024 chains that verified, and a repeat takes 0.25 µs instead of 68 to 71.
A restart also verified every stored retirement notice again, and no longer does.

Both caches belong to the process, with two consequences. Peers that the load tool runs in one process share them, which
flatters its cost of connecting. And someone who can time a peer to some tens of microseconds can tell whether it has lately
met a chain that they hold. The threat model leaves timing channels out.

## Expanded keys again, on the standard library's arithmetic

Checks had become 33% of a busy device's profile in `hot-fifty.json`, and 13% in `peak-sixth.json`. curve25519-voi still has had no change since 2023.
`filippo.io/edwards25519` is kept up, and is the standard library's own code with its group operations exported. It has no expanded keys: `VarTimeMultiScalarMult` builds its tables at each call, and always doubles 256 times.
So `base/sigcheck` keeps a table of sums for a key, and adds them with that library (the comb of Lim and Lee). It works out the same point as `crypto/ed25519`, and compares the same bytes.

Three rounds in turn, on a busy Intel Xeon:

| | µs, best to worst round | Of 19,968 edge cases, judged otherwise |
|---|---|---|
| `crypto/ed25519` | 113 to 126 | |
| curve25519-voi, compatible, expanded key | 62 to 68 | 0 |
| **`sigcheck`, expanded key** | 53 to 67 | 0 |
| curve25519-voi, cofactored, batches of 64 | 48 to 57 | 1,912 |

Batches would gain a tenth more, and would change verdicts on stored records. So they stay out.

Expanding a key costs about one check and 10 KB. A key is expanded at its third good signature while it is among the last 128 met, and 128 are kept. One run of `go test -bench . ./internal/base/sigcheck`, with authors drawn evenly:

| Authors | `crypto/ed25519`, µs | `sigcheck` |
|---|---|---|
| 3 | 119 | 57 |
| 200, from a cold start | 118 | 118 |
| 2,000 | 118 | 124 |

So a host with thousands of equally busy authors gains nothing. Like the cache of chains, this one belongs to the process, and the load tool's devices share it.
