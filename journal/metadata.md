# Metadata: clean only if understood

## The problem

The first check looked for about thirty field names in three families of formats. Whatever it did not look for came out the same as
a clean file. Eight small files that each carried a name or a position (tar.gz, mail, JPEG XL, RW2, PSD, MP3, WAV, SVG) gave no
warning. Inside the known types it missed makers' notes, extended XMP, photographs behind chained PDF filters, inline annotations and
a workbook's saved path. It also ran in the peer, beside the keys, where a parser's loop or allocation could not be stopped.

## Reading

| Option | For | Against |
|---|---|---|
| Add names and formats to the list | Least work | The next unknown field is again silent |
| Run exiftool or mat2 | Know far more formats | The product is one Go binary, on machines where a source can install nothing. exiftool's edits to a PDF are appended, and keep the old values |
| Draw every page or picture again | Removes what no parser knows of | Needs an office suite and a PDF renderer, and loses text and quality |
| Copy what is known to draw, and report the rest | An unknown part is loud, and one walk both inspects and cleans | A reader for each container |

We chose the last. The other three were judged, not built. bep/imagemeta went, because it gives the tags that it knows and
cannot say which bytes it passed over. pdfcpu still parses PDFs, but the copy is written here from the objects that the catalog leads
to, so earlier revisions and unlinked objects are gone by construction.

A list of every PDF key would never be complete. But words and data can only be in strings and streams, so only those must be in a
known place. Office files have allowlists of parts, of namespaces and of the elements that may hold words. Their attributes are too
many to list, so those go by name and by whether they hold a path, which is the weakest point of the design.

Comments and tracked changes could have been kept under a blank author. A deleted sentence is as likely to name a source as the
author field is, so they go. Hidden sheets and cropped pictures stay with a warning, since formulas and layout depend on them.
Mail is not cleaned, since its signatures are what makes it evidence.

The second inspection shares the first one's blind spots. It catches a copy that is damaged or only partly cleaned, and exiftool
is the independent judge.

## The process

The program starts itself again, and a job takes over in its package's `init`. A hidden command would have needed a `TestMain` in every
package whose tests start a peer. Landlock is missing from many kernels. A limit of zero descriptors closes files and sockets on any Unix, and seccomp closes the rest on Linux.
That left macOS able to delete files and Windows able to read the keys.

| To close those | For | Against |
|---|---|---|
| The parsers as WebAssembly, under wazero | One confinement, which can be tested anywhere | The module was 14.1 MB, took 7.7 s to compile in each peer and 68 ms to start (one run, busy machine). `go build` cannot make it, so it would be a binary in the repository |
| `sandbox-exec` and an AppContainer | About 70 lines, and no cost on Linux | Only compiled |

The second was built, and does no work if it cannot confine. The AppContainer is made from a token and has no profile, which would leave a trace on a source's machine.

Merging and comparing texts went into such a process too. A merge of 22 KB takes 29 ms there against 10 ms in the peer.
A process that stayed would be quicker, but one hostile text could then read every later one.

One process for each file means that a hostile file never sees another. On a busy 32-core Linux machine:

| File | Time |
|---|---|
| Two bytes of text, in the whole program | 18 ms |
| A 2 MB HEIC photo, cleaned and inspected again | 71 ms |
| A PDF of 2,160 pages, inspected | 0.8 s |
| 200 MB of text | 2.0 s |
| A workbook with 91 MB of XML, cleaned and inspected again | 9.6 s |
| A 2 MB ZIP that unpacks to 2 GB, refused | 2.7 s |

## Trials, and what went wrong

We ran 450 pictures, PDFs and other files from installed packages' samples. 277 were clean, 123 got a clean copy, and 50 were left:
49 JPEGs that ImageMagick also rejects or warns of, and one animated AVIF. The 115 cleaned pictures that ImageMagick compared had the same pixels, as did
an iPhone's HEIC in libheif. Of 35 office files drawn by LibreOffice before and after, 32 were the same.

- Two of the three lost their title, because it was a field that showed the property. Such fields now become plain text.
- In the third, a workbook with a comment, LibreOffice drew a chart a few points shorter. We did not find out why.
- The first comparison of pixels passed because the converter was missing, and both sides were empty.
- `bytes.TrimLeft` with `"\xff"` trims every byte that is not UTF-8, which made any such bytes count as padding.
- Calling every web page `unchecked` held back plain pages that had been published without a question. HTML is now read.
- Colour profiles looked like part of the picture. A screenshot's profile names the monitor, so they are read too.

## Words that are on a page and do not show

A model tester published a Word file with a name in white text, under a black highlight, in a picture's description and in a link, and was not asked once.

Asking about every office file and PDF was not chosen: a question that names nothing is soon answered unread. The words are named instead, unless the visible text has them too.

An office file has no layout, so any white, black-backed or tiny text counts, also a table's white heading on a dark ground. A PDF can be drawn, so each letter's box is looked at, and a word is hidden if most of its boxes have no contrast.
That finds covers, white text and text off the page by one rule, and passes the invisible words that lie over a scan. It costs the seconds that PDFium takes to start, so only publishing does it. Moving a thousand PDFs out of a source's space would otherwise take most of an hour.
