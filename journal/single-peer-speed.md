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

About 85% of the executable is resident, even code that never runs, so the way to less memory is a smaller executable.
Of its 24.7 MB:

| Without | Saves | Decision |
|---|---|---|
| Prometheus's client, and with it protobuf | 2.2 MB | Replaced by `VictoriaMetrics/metrics`. The peer's own metrics are unchanged. Six of the runtime's and the process's are gone, as are compression and the protobuf format |
| pdfcpu | 2.5 MB | Kept: it is the warning about PDFs |
| kong's calls of methods by name, which stop the linker from dropping unused methods anywhere | 2.6 MB | Kept: it would take a fork, or another parser |

In twelve runs each, idle memory went from between 28.2 and 29.9 MB to between 27.2 and 28.0.

## Starting a command

`harborline version` took 11.4 to 12.0 ms. Libraries' initialisation was 29% of its CPU time, the parser's model of every command 16%,
and a collection that their garbage set off about as much. The parser now gets only the command that was named, and every
command has the collector's floor that `serve` had: 7.4 to 7.7 ms, about what curl takes. What is left is mostly initialisation,
much of it regular expressions that the web app's libraries compile.

## Reading a large document

The peer decrypted 32 KB, wrote it, and went on. 400 MB through the CLI, in ms, six times each on four cores:

| | To `/dev/null` | To a pipe |
|---|---|---|
| One goroutine | 286 to 298 | 317 to 332 |
| Four decrypt ahead | 186 to 197 | 309 to 328 |
| The same, with 1 MiB of socket buffer (chosen) | 142 to 163 | 212 to 226 |

Linux grants no more buffer than `net.core.wmem_max`, which was 4 MiB here. Writing a large document was left as it was:
with three hosts on the same cores and disk it runs at 300 MB/s, and the author's cutting, hashing and encrypting are less than
0.9 s of CPU for 400 MB, on several cores.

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

A whole listing still read each current version from disk. The index now keeps the size, time, mode and author too, for 64 bytes a document.
With faster decoding, 20,000 documents went from between 161 and 197 ms to between 53 and 85 through the Go client. A history has no such
index: a third of `log`'s CPU time is the store opening and closing a file for each version.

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
- That the heap profiler's samples took idle memory. The linker had already turned it off.
- That edits took 2 s to arrive during an import. The benchmark's own watcher was reading the imported file.
