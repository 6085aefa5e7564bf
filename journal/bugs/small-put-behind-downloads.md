# L7: a small `put` waited a minute behind stalled downloads

- **Found by** a model tester of the limits.
- **How it showed.** Behind 300 downloads that nobody read, eleven bytes from standard input waited 58 s. A file of 200 kB failed after 60 s.
- **Cause.** A body of unknown length counted as a large stream. And all requests stood in one line for memory, which moves by 32 stalled downloads every 10 s.
- **Fix.** If no memory is free, a stream's first 64 KiB are read first, and one that ends there needs none. Requests of about one size stand in one line, and the lines take turns.
- **Tests.** `TestAStreamWaitsForMemoryOnlyIfItIsLarge` and `TestASmallRequestIsBehindOneLargeOneAndNoMore`.
- **Figures.** Behind 300 such downloads, the eleven bytes failed after 60 s and now take under 0.1 s. The 200 kB failed likewise, and now take 9 s (two runs).
- **Cost.** None while memory is free. An upload of a megabyte or more still stands in the downloads' line.
