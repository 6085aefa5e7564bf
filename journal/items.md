# Items carry their blobs

## The problem

The first plan was to send a version record and then its blobs. Three things must then not go wrong in
between: a blob that arrives early, a version that is half there, and a 2 GB version that has to stream and resume.
Each needs state on the receiver: a staging area, a count of missing blobs, a resume point.

## Options

Neither was timed against the other; the choice was made on the amount of state.

| | Record, then blobs | One frame for both, and parts for large writes |
|---|---|---|
| Orphan and half-written blobs | Exist, and must be hidden and collected | Cannot exist |
| Index | One entry a blob: 1.5 million on a host | One entry an item: a quarter of that at 4 blobs a write |
| Record of a 2 GB file | 190,000 blobs at 36 bytes, 6.8 MB, in memory | 8,000 parts of about 1 KB |
| Resume | Needs its own protocol | Ordinary reconciliation |
| Finding a blob by hash alone | A look-up | A scan of the items that the asker may hold |

## Choice

One frame. A manifest names a chunk by item and position, so reading needs no index by hash, and only the `fetch`
command scans. Because the scan covers just what the asker may hold, its time reveals nothing about anything else.

## What it costs

- The parts of a write that never finishes stay in the scope. They are signed, accounted to a document and sent only
  to permitted peers, and `blobs` and `fetch` leave them out, but nothing collects them.
- An item is stored only after its parents. If one version is damaged on every peer, a newcomer gets that
  document's later versions only once a writer has signed an order that passes over it. Other documents are not held up.
- Items use a fixed binary layout, where records use CBOR, so that a frame's blobs are never copied to be parsed.

## The kinds of item

| Kind | Is |
|---|---|
| version | One state of a document |
| part | About 256 KiB of the blobs of a large version |
| epoch, envelope | [A scope's key](../docs/reference/documents.md), and that key encrypted for one device |
| note | An encrypted name or address |
| vouch | A statement that a peer had some versions [before their author was removed](../docs/reference/lease.md) |
| verdict | A finding that such versions are late or disputed, with the peer whose word was judged |
| erasure, erased | An order to destroy items, and a report that it was carried out |
| refusal | The word of a host, or of an erasure's signer, that it will not be the first to carry that out |
| consent | In a space without hosts, the word of an owner's device that an erasure may be carried out, with its date. With no date, a member's word that a led erasure's leader is in force |
| salvage | Copies of erased items' blobs that other versions still use. It is sent without them, and a peer that has no copy of its own asks for the whole |

The **heads** of a space are the records that no other record builds on. They stand for all the records that a peer holds.
An item cites the heads that its author held, though for 30 s an edit leaves out a long run of grants that it does not need. A peer stores it only if those records gave the author the right, and only after everything that it depends on.
Where one request takes several erasures, the last is their leader and names the others. None of those is carried out before the leader. Those for the leader's own document are judged with it, as one.
An erasure of a whole scope also destroys the orders that thinned it, and each report that names no other order that the peer holds.
