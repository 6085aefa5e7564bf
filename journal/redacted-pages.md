# A redacted PDF is made of pictures

## The problem

The check before publishing could find words under a black box, and could only offer to publish them. To take a name out, an editor had to download the file and trust another program.

## Options

| Option | Outcome |
|---|---|
| Cut the letters out of the PDF's own objects | Not built. The name can also be in fonts' subsets, bookmarks, forms, earlier revisions and pictures, and the spacing of the remaining letters tells its width. Each needs its own proof |
| Draw each page, paint the boxes, and bind the pictures | Chosen. Nothing but pixels passes, so one argument covers every feature of the format |
| Bind them with pdfcpu | It writes its own name, the time and an ID. The file is thirty lines to write |
| Put recognised text behind the pictures | Not built. The search index reads a scan anyway, and it would be a second place for a name |

Finding and making are two requests, and the second takes only boxes. So the user's yes covers just what was shown, and the peer keeps no names.

## What a plain picture would still leak

Dark grey words on a black box are called hidden by the check, and are still in a picture of the page. So each page is drawn twice, with its text and without.
A pixel that the text barely changes takes the colour that it has without. Painting over each hidden letter was the first idea, but the invisible text of a scan is hidden too, and the whole page would go black.

## Slanted lines

Tesseract reads only level lines, so the search missed a name on a crooked scan or in a stamp. Reading each page at every tenth degree would take 18 more readings.
Instead the words that were read with confidence are painted out, and the direction in which the remaining ink lines up best is found by counting its edges row by row. The page is turned so, and read again, for two directions at most.
With Tesseract itself, the name was covered on whole pages and in stamps at each of 3, -6, 12, -25, 45, 70 and 160 degrees. Without this it was missed in the three that the test keeps. A level page costs one more confined process, and no more readings.

## Speed and size

A 73-page report from LibreOffice with a name in 58 places, on a machine that other work kept full. One run each.

| | Search | Making the copy | Size |
|---|---|---|---|
| Tesseract on every page, and JPEG | 251 s | 24 s | 52 MB |
| Tesseract only until each font is seen to draw the letters that it names | 30 s | | |
| Exact pixels where they pack well | | 24 s | 19 MB |

Both searches found the 58 places. Trusting the text of any page without pictures would be simpler, but a font can name its letters wrongly, and a name in a heading would then be missed without a word.
For one page, the search took 8 s and the copy 3 s. About 3 s of each is compiling PDFium, which each process does anew.
