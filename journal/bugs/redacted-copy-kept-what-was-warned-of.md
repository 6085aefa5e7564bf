# "Remove what is hidden" kept what publishing had warned of

**Found by** a tester, who is a model. Publishing warned of a PDF and recommended `redact-pages`. The copy still had the name, and was published with no warning: under a redaction that was only marked, under a polygon with no appearance stream (which the copy uncovered), in black on dark blue, and in 2 pt type.

**Cause.** Two judgements. `Look` judged each letter in grey and by size. `Print` only wiped pixels that text barely changed in any colour channel, and ignored mark-ups.

**Fix.** Both now call `File.judge`. `Print` gives the pixels of hidden letters and drawings the colour of their ground, and blacks out marked redactions and mark-ups that cannot be drawn. A word that is mostly hidden, or in tiny type, goes whole: letter by letter, the tall ones of 2 pt type stayed. Paper wider than letter size is judged in more pixels, since its small print would otherwise count as hidden, and now be removed.

**Not chosen.** A black box on each hidden word would cover a whole scan, whose recognised text is invisible. Taking out each word that has any hidden letter would empty a spreadsheet's clipped cells.

**Tests.** `TestAPrintHasNoTraceOfWhatIsWarnedOf` compares each print with that of the same page without the secret. `TestAPrintKeepsAllThatShows` has the ordinary pages. On 55 pages of four real PDFs no visible pixel changed.

**Cost.** 15 to 36 ms more for each of those pages. Text in a colour as light as its ground, such as yellow on white, is left out, as it is warned of. An arrow with no appearance stream gets a box as large as its bounds. What shows of a picture through a translucent cover is still in the copy, and so is a comment that is drawn on the page.
