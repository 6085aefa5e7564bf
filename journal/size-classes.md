# Size classes for sources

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

Other spaces keep Padmé. Every reader downloads the filler, and a newsroom's large files are many.
