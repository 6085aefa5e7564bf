# Directory, placement and home peers

## The problem

350 community peers and 60,000 devices must find each other, hosts and new grants with no coordinator, at a cost for each peer
that does not grow with the network. Figures are from the benchmarks in `internal/net/mesh`, with all peers in one process on a shared
32-core AMD EPYC. Those marked "by arithmetic" were not built.

## Liveness

| Option | Sent by an idle peer at 20, 100, 350 peers |
|---|---|
| Every peer signs a 130-byte heartbeat each 30 s, which reaches everyone (by arithmetic) | 87, 433, 1,517 B/s, plus the exchanges; and devices' copies never stop changing |
| One random comparison each 5 s; deaths are rumours that the subject refutes (chosen) | 172, 264, 274 B/s |

The rise from 20 to 100 is handshakes: in a small network the next partner is often still connected.

Devices compare a second digest, of the outline, which leaves out serials and short outages. Otherwise each restart of a
community peer, and each rumour in a partition, would be fetched by 48,000 online devices. They also skip signatures unless two
adverts conflict, since the handshake proves the key anyway.

### What failed

1. **Five quick rounds after news were too few.** In one run at 100 peers a new address took 4.7 s: the rumour missed a peer,
   which waited for its own idle round. With ten rounds it has taken 0.4 to 1.0 s at every size.
2. **Gossip collapsed under overload.** The next cold start of 350 peers had not converged after 30 s. The profile showed 143
   CPU-seconds of signature checks, where a healthy run has 14. Two failed attempts were enough to report a peer down, every report
   brought a refutation for all to verify, and that load failed more attempts. Now a peer doubts one other at a time, for 5 s, and
   verifies news once even if it hears it from several sides. Fewer connections are pooled too (12, from 24), since the
   process may have been running out of descriptors.
3. **That was not enough.** Confined to two cores, 350 peers still had not converged after 150 s. Rounds overlapped when they were
   slow, and about five handshakes in six failed. Now a round waits for the one before, and rests as long as that took. The same
   start takes 24 to 29 s on two cores, and 3.6 s on all of them.

## Placement

An editor can be in 500 spaces, and needs one connection to some host of each. `go run ./placement` in `experiments/` places 9,000
spaces on 350 peers (77 each on average), and then 500 spaces with 1, 10 or 500 owners.

| Hash on | Busiest host | Most of one owner's 500 on a host | Editor's connections: 1, 10, 500 owners |
|---|---|---|---|
| The space | 108 | 12 | 123, 123, 123 |
| The space, into fixed cells of three | 105 | 10 | 113, 113, 113 |
| The owner | 137 | 500 | 1, 9, 124 |
| The owner, then the space within a pool of six (chosen) | 125 | 264 | 4, 30, 131 |

The pool costs three or four times the connections of the plain owner hash, and halves what one large newsroom puts on a
volunteer's machine. Nothing helps an editor whose spaces all have different owners. That is close to how the synthetic workloads
draw members, so they show no gain from this choice.

Adverts do not say whom a peer hosts for, because that would publish a newsroom's staff. The proposer asks each candidate instead,
which also fetches its card and proves it alive, so the directory needs no certificate chains.

## Home peers

**Who repairs a mailbox.** If senders and devices wrote to all three homes, a wiped home would stay empty while the person was
offline, and a sender would have to stay online until a partition healed. So holders do it: each remembers which run of which home
has each parcel, and sends what is lacking. A sender leaves after two acknowledgements.

Homes move only when a peer has been down for two minutes. Following the faster rumours would shift half of all mailboxes twice
in every short partition. Until then senders and devices walk down the same ranking, and meet at the same substitutes.

**The list.** One shared document would need compare-and-swap across three homes, and a wiped laptop could overwrite it with an
empty one. Each device writes its own slot, takes a new slot when it is wiped, and readers merge all slots.

**What failed.** While the machine's disk stalled, the notice benchmark started 9,000 threads and died. Every retry of a notice
began another blocking write, and senders took the slow disk for a dead peer and hedged to the whole window. Now a peer has four
writers and a bounded queue, and a sender hedges only its dials.

## Figures for 0.2.0

All the peers run in one process, on loopback.

    go test ./internal/net/mesh -run '^$' -bench . -benchtime 1x
    go test ./internal/net/wire -run '^$' -bench 'Deliver|Handshake' -cpu 1
    go test ./internal/net/wire -run '^$' -bench Idle -benchtime 1000x

| Community peers | 20 | 100 | 350 |
|---|---|---|---|
| From a cold start to equal directories | 0.5 s | 3.2 s | 3.6 s |
| Sent by each peer meanwhile | 27 KB | 79 KB | 220 KB |
| Until all know a peer's new address | 0.4 s | 0.7 s | 1.0 s |
| Sent by an idle peer | 172 B/s | 264 B/s | 274 B/s |
| Connections of an idle peer | 8.2 | 8.3 | 8.3 |
| A device's first contact, both ways | 6.7 KB | 18 KB | 52 KB |
| Its unchanged reconnect, handshake included | 1.6 KB | 1.6 KB | 1.6 KB |
| Sent by an idle device | 6 B/s | | 6 B/s |
| Memory of an idle device, with its home peer's side | 61 KB | | 113 KB |

| Measure | Result |
|---|---|
| A notice, from the call to the other device, at 50 a second and 40 ms RTT | p50 170 ms; p99 184 to 342 ms over three runs |
| Notices held up by a 20 s partition, from the healing | At most 1.2 s. The benchmark resumes stalled dials at once; a real network adds up to the 3 s dial timeout |
| 11 KB frames, one for each write, with sender and receiver sharing one core | 45,000 to 48,000 a second |
| A handshake and a one-byte exchange, both ends | 1,312 bytes; 0.7 to 0.9 ms of CPU |
| One end of an idle connection | 9 KB, or 47 KB once it has received a large frame |

## Gossip and mailboxes, in full

Signatures for expelling a member spread with the gossip, and two of them mark it as down for good. Two that [write a peer off](../docs/operators/providers.md) do so until it signs a new entry.
A community peer tells its [health](../docs/operators/operating.md) to any other in the directory that asks: its version and totals, which name no space or person. A keeper's home peer asks for the keeper.

The first 18 of a ranking are reordered so that no [provider](../docs/operators/providers.md) has over a third of the places, here and for home peers.

The first three peers in a person's ranking are their **home peers**, and keep their mailbox. It holds their card, an encrypted list of their spaces, contacts, followed links and marks of what they have read, and **notices**: encrypted messages that tell of a grant.
A peer that is draining ranks behind all others that are up, and offers each mailbox to the best six that stay. It may go once two have taken it, or all have answered and one has.
A notice is kept for 30 days. So a device looks up the cards of those whom its person let in and who never came, at ever longer pauses of up to a day. If one has retired all the devices that the space knew, it admits the new ones and sends the notice again.
A device looks up a card and hands in a notice under a throwaway key. The two share connections if they are about the same person.
