# Speed and memory of one peer

## The problem

Several targets need only a few processes: one edit, a cold sync, idle memory, a large import, a full host, a relaying
core, a reconnect, and each operation through each interface. Each became a part of `harborline-bench`. The first run
missed two, idle memory and the reconnect of an editor in 500 spaces, and showed a folder listing that cost as much as the whole scope.

Figures are from 8 cores of a busy 32-core virtual machine. Runs of one build differ by up to half, so small differences mean nothing.

## The collector

A device has about 4 MB live, so by default it collected after every 4 MB of a 220 MB sync. A full host had the opposite
trouble: it could double before it collected.

| Garbage allowed | Cold sync, blobs/s | A host with 1.5 million blobs, at rest with 2,000 connections |
|---|---|---|
| The live heap (Go's default) | 35,300 and 34,100 | 368 MB |
| `GOGC=400`, run alternately with the above | 53,800 and 48,600 | Not run: it allows five times the live heap |
| The live heap, but at least 24 MB, and half of it past 128 MB (chosen) | 50,400 at best, 31,000 at worst | 237 MB, with the release below |

`serve` sets the percentage again after each collection, unless the operator has set `GOGC`. A first version allowed
only half from 48 MB on, and reading a large file then spent half its CPU collecting.

## Idle memory

After a cold sync a device stayed at 38 to 43 MB, since nothing makes an idle Go process collect for two minutes. `serve`
now returns free memory once allocation has nearly stopped for 2 s: 30.1 to 30.5 MB. Letting go of the command-line
parser's model gave 29.4 MB.

Only 9 MB of that is the peer's own. The rest is mapped pages of the executable, and it grew by about 5 MB as the web app,
folders and publishing were linked in, so one more large library will pass 30 MB again. Unmapping those pages when idle would
lower the figure and free nothing, so it is not done. Memory follows documents, not blobs: 20,000 documents of one blob each take 42 MB.

## Reconnecting in 500 spaces

A channel costs 69 bytes to open and answer, and a device opened two for each space.

| Option | Bytes |
|---|---|
| A primary and a standby for every space | 87,555 |
| Variable-length frame sizes and channel numbers | About 64,000, by arithmetic. Not built |
| Many spaces in one `Open` | About 58,000, by arithmetic. Not built: the gate judges one space for each frame |
| Past 256 spaces, a standby only once a space has had a write (chosen) | 47,219 |

The price is that such a device gets no hints for a quiet space. If that space's primary freezes, the device learns of it from another
space on the same host, from its own write, or from silence. An owner still opens a channel to every host.

## Listing a folder

`ls` with a prefix opened every document of the scope and then filtered: 130 ms for 30 among 20,000. It now asks the path index, in 6 ms.
A scope with a clash of names still lists everything, because the name that a clash gives depends on the other documents.

## Wrong guesses

- That the 3 ms between commits delayed a lone edit. No fsync is on the way to the reader. Timestamps in each process split the median of 3.4 ms
  as below. Waking a process on another idle core cost about 0.12 ms on this machine, and the path does it six times.

  | Step | ms |
  |---|---|
  | The request reaches the author's peer | 0.51 |
  | Seal, sign, append, and start to send | 0.52 |
  | To the host; it verifies and starts to send to the reader | 0.79 |
  | To the reader; it verifies and describes the event | 0.52 |
  | The event reaches the application | 0.25 |
  | The application reads the document back | 0.84 |

- That handing the node's lock between goroutines limits a cold sync of one-blob documents, at about 14,000 a second. A trace showed 2.8 s of waiting
  for the lock in 1 s. But 256 items in flight in place of 32 changed nothing, and workers that take runs of items gave 10,400 and 15,200 against
  13,900 and 9,900. That design is the commit "Verify bulk items in runs", and was taken out again. The sender's one goroutine for each connection,
  which opens a segment for every item, was busy for half of the time, and is the next suspect.
- That edits took 2 s to arrive during an import. The benchmark's own watcher was reading the imported file.
