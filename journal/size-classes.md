# Size classes for large files

A host that has a copy of a leaked file could recognise it by the size of a write. Padmé has 32 classes in each doubling, and large files are rare.

These are the 2,248 distinct sizes from 256 KiB up among one machine's programs and Go modules, uncompressed. "Alone" and "alike" are for the 456 over 2 MiB.

| Classes in a doubling | Alone in their class | Median of files alike | Mean cost | Most | Class of a 5 MB file |
|---|---|---|---|---|---|
| 32 (Padmé) | 10.5% | 5 | 1.2% | 3.1% | 5.11 MB |
| 8 | 2.9% | 17 | 4.9% | 12.4% | 5.32 MB |
| **4** | 0.9% | 36 | 10.3% | 24.9% | 5.32 MB |
| 2 | 0.2% | 68 | 21.9% | 49.9% | 6.39 MB |

Four was chosen. A source's upload is bound by their link, so the cost is time: about 2 s more for 5 MB at 1 Mbit/s, and 10 s at worst near that size. Those two are
worked out from the bytes, and were not timed. Two classes would cost twice that.

Pages of references had been left out of the sum, since they are under 1% of it. But they follow the true size and not the filler, so with coarse classes they would have told which
end of its class a file is at. They are now counted. Files of 4.3, 5.0 and 5.2 MB then took 5,333,104, 5,332,976 and 5,333,344 bytes.

At first only sources' spaces had these classes, since every reader downloads the filler. But a reporter shows a source's file to colleagues by moving it into a shared space,
whose host could then recognise it. Padding only such files would have marked them as a source's. So every private write has the classes now, and large files cost 9% more on average.

`go -C experiments run ./blobsizes` plays that host, which also counts a write's blobs. It was run once each way, among 66,004 files.

| Known file | Files of that size | Singled out, with Padmé | With four classes |
|---|---|---|---|
| Under 256 KiB | 65,501 | 0% | 0% |
| 256 KiB to 2 MiB | 456 | 14% | 2% |
| 2 to 16 MiB | 47 | 65% | 29% |

The largest files have few others near them, and the number of blobs says how well one compressed.
