# Search: first an index in memory, and PDFium in the sandbox

The index has since [moved to the disk](search-on-disk.md).

## The problem

Search found 5 of 11 files in a trial, and did not say that it had passed over the rest. It lived in the web app, listed every
scope for each query, and scanned up to 128 MiB of cached text, reading whatever did not fit again.

## Where the index lives

Both designs keep, for each word, the texts that have it, and for each text its words in order, which settles phrases without
reading the document. `go -C experiments run ./sealedindex` compares them on 100,000 made-up texts of 500 words.
These are single runs on a 32-core machine at a load of 60 to 80.

| | In memory | Sealed on disk |
|---|---|---|
| Heap | 236 MB | 39 MB, and a file of 171 MB |
| At each start, without reading the documents | 17 s | 0.13 s |
| A rare word | 0.9 ms | 9 ms |
| The commonest word, inside others too | 113 ms | 419 ms |
| A phrase of the four commonest | 129 ms | 872 ms |
| Erasing one document | 0.07 ms | 3.5 s, and 171 MB written |

We chose memory. The disk's slow queries could be tuned, but erasure is its real cost. A home without a passphrase has its keys beside
its files, so an erased document's words are gone only once the index is written again. Segments would shrink that write, and bring a
second store with its own crashes, budget and conversion.

The price is that every start reads everything again, which for thousands of PDFs takes minutes. If that proves too much, keep
each file's extracted words under a key from its own version, so that erasing the version erases them too. That is not built.

No library was tried for the index. It has to find the insides of words, as the released search did, and to drop a word when its last text goes.

## Reading PDFs

For a PDF of 17 pages from LibreOffice:

| | To start | For the text | To draw a page |
|---|---|---|---|
| ledongthuc/pdf | Nothing | 0.03 s | Cannot |
| PDFium in wazero's interpreter | 0.4 s | 1.6 s | 0.5 s |
| PDFium, compiled by wazero | 1.5 s on four cores; 4.4 s of CPU | 0.03 s | 0.013 s |

We chose the last, since one engine then reads and draws. pdf.js was judged and not tried: it would parse a hostile file in the page
that holds the token. Pictures cost the reader selecting text in place, so each page has its words under it.

Compiling for each file would be too slow, so one process reads up to 256 files, where the metadata check uses one for each. Every PDF
still gets an instance of its own. If the process dies, the batch is halved until the cause is alone.

The readers made the program 15.6 MB larger. `--version` takes 37 ms of CPU against 31, and 28 MB against 24.

## What went wrong

- The index answers for a rare word in 1 ms, and the API in 61. The rest is mostly one pass over every document for names and counts, which is the next thing to remove.
- Mail first kept only six headers, so a typed memo that began with `Received:` lost lines without a word of it.
