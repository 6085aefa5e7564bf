# The search index is sealed batches on the disk

## The problem

The index was in memory, so every start read every document again: 378 s for 30,000 mixed files in a model tester's trial. It took 271 MB for 100,000 texts, and stopped at 1 GiB.

## The options

| Option | Outcome |
|---|---|
| Bleve, or SQLite's FTS5 | Not tried. The index must be sealed, must lie inside the aliases' one file, must find the insides of words, and must say when an erased word has left the disk |
| One sealed file | [Tried earlier](search.md). Erasing one of 100,000 texts wrote 171 MB, and a common phrase took 872 ms |
| Keep only each file's extracted words, and index in memory | Not built. It spares the parsers, and neither the memory nor the indexing at each start |
| **Batches of up to 16,384 texts or 8 million words, each a file that never changes** | Chosen. An erasure writes about 15 MB for each batch with a dropped row |

The first two indexes are in `experiments/sealedindex`.

A batch lists each word's positions in all its texts laid end to end. That one list answers words and phrases, and lets a batch be copied without some texts and without parsing the rest again.
The insides of words are found by scanning blocks of the vocabulary, most of which a bit for each three letters rules out.

Nothing on the disk says which rows are dropped. A row counts while its version is the current one, which the node already knows. So there is no manifest to commit, and a test puts back, cuts and damages any files that the index ever had.
A page that fails its check has the batch's documents read again.

## Figures

Made-up texts of 500 words, on three cores of a machine at a load of 20 to 35. Single runs. The first column is the figure from before, on other cores, and was not run in turn with the others.

| | In memory, 100,000 | On disk, 100,000 | On disk, a million |
|---|---|---|---|
| The first search ever | 34 s | 42 s | 558 s, beside builds |
| Memory | 271 MB | 53 MB | 286 MB |
| Later searches, by kind, on average | 61 to 183 ms | 9 to 24 ms | 49 to 261 ms |
| The slowest | 234 ms | 56 ms | 936 ms |

Reusing each search's buffers came next. A second run of a million then averaged 76 to 146 ms, with a p99 of 144 to 172 ms, but 353 for a single letter. The slowest was 1,097 ms, and memory 295 MB.
The two runs were not made in turn, so that gain is not certain. The guess that the slowest searches meet a collection of the heap has not been checked.
The first search of a million after a start takes 13 to 16 s, and has not been profiled.

## What went wrong

- The first search after a start still took 2.6 s for 100,000. Naming a hit built the vault's index of paths, by reading every document. That is now done only for a hit with a namesake.
- Reading a document again for its pictures first dropped its row, and then refused the new one as unwanted. The test found no documents at all.
- A scan has two rows of one version, from before and after Tesseract, and the first stays on the disk for up to ten minutes. A start took whichever file came last by its random name, so it could lose a scan's words and read it again, or join parts of a mailbox from both readings. The test failed in 3 of 6 runs on starved cores. Rows now count their readings, and a start takes only the last. Ranking rows by their gaps would have needed no new field, but only a mailbox's last part has the gap.

## Scans

Tesseract is a program with libraries, so it cannot run under the parsers' filter, which refuses every file.

| Option | Why not |
|---|---|
| User and mount namespaces | Many systems forbid them to ordinary users |
| Tesseract as WebAssembly, in the program | It would add each language's data to every download |
| **Landlock and a wider filter, set up by the program just before it becomes Tesseract** | Chosen, and the only one built. Where the kernel lacks Landlock, scans are not read |

A page takes seconds, so no search waits for scans. A document is first indexed without them, and read again when there is nothing else to do. Each PDF pays again for starting PDFium.
A scan that has been read still counts as searched only in part, since a misread name is a miss that nobody would otherwise suspect.
