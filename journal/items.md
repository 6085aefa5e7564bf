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
