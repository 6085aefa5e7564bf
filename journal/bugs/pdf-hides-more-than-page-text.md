# A PDF hid more than the text of its pages

**Fixed.** Found by testers, who are models.

`publish` asked nothing, and the public copy held:

| What | Cause |
|---|---|
| A scan under a rectangle, or on a cropped page | Only letters were judged |
| A covered or cropped field or text box | Annotations are no part of a page's text |
| A name in `#222222` under a black highlight | Any difference of 32 shades counted, however dark |
| A blacked-out number in a font with no `ToUnicode` | Only characters that claimed to be letters or digits were judged |
| A covered name with `ActualText` | PDFium gave that text in place of the letters |
| A name in a bookmark or `ActualText` | Those strings were taken for shown |

## Fix

`pdf.File.Look` makes a page's annotations part of it, drops `ActualText`, and judges every glyph, intricate path and picture. Shades up to 64 count as one.
A picture shows if its edges can be found on the page. It is drawn alone: edges of the stored pixels that this lacks are cropped, and edges of this that the page lacks are covered.
Each string that the copy keeps is classed as a code or as wording. Wording must have only words that some page shows.

| Option for pictures | Result |
|---|---|
| Ask if any object's bounds overlap one | Not built. A border, a marker or a trimmed margin would ask |
| Draw the page without it, as for letters | Not built. White paper in a scan leaves no mark either |
| Follow its edges | Chosen |

`TestAllThatAPDFHoldsAndDoesNotShowIsFound` has each way, and harmless files of the same kinds.

## Cost

Of 35 ordinary PDFs from Chromium, LibreOffice's templates and Debian's manuals, 28 passed with no question before, and 25 do now.
Two of the new questions are about a bookmark with a sheet's name, one about links, and one about a line that runs off the page. One false alarm went.
Of 12 presentations as PDF, 11 passed before and 10 do now.
