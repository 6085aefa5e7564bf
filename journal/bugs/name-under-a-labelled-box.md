# A name under a labelled box was published unasked

**Fixed.** Found by a tester, a model.

A PDF had a box over a name. If the box said REDACTED, had other words on it or was hatched, `publish` asked nothing, and the name was in the public copy. So it was if the box covered under half of a word, such as the start of a mail address.

## Cause

The check drew the page once, and took any contrast in a letter's place for that letter. A label has contrast too. It also let a word pass if half of its letters did.

## Fix

The page is drawn with its text and without. A letter shows only if it changes half of the rows and columns of its place, and stands out from most of what else is there.
Where letters overlap, the page is drawn again without each of their runs in turn. One hidden letter or digit is enough to quote the word.

| Option | Result |
|---|---|
| Look for shapes that are drawn after the text | Not built. It needs a rule for each of clips, blends, forms and annotations, and an underline is such a shape |
| Draw the page without each run of text | Not built. Some programs make a run of each letter |
| Draw it without all text, and then without each overlapping run | Chosen |

`TestAWordIsHiddenWhateverCoversIt` has eleven ways to hide a name, and seven that hide nothing.

## Cost

A page is drawn at least twice. Ten ordinary PDFs from Chromium, LibreOffice and two Debian manuals, 73 pages in all, have no word reported. The earlier search returned something for 23 of those pages, which may have been punctuation that was then dropped. The new one took 6 to 75 ms a page, and up to 550 ms in italics, whose letters overlap.
A scan with a layer of invisible recognised text is now asked about, since nothing shows that those words are the picture's.
