# Search missed decorated and long words (V2)

**Found by** testers, who are models. A file counted as read, and its word was not found, with a drop cap, reading aids, letter-spacing in a PDF, or letters across a word's 64th byte.

**Cause.** Files store the first three in pieces, and the index cut words at 64 bytes.

**Fix.** A drop cap joins its word in Word, RTF and PDF. A text with reading aids is also read without them. A PDF's line with four lone letters in a row is also read closed up, and the file counts as not wholly read, since the ends of its words are unknown. The index keeps words whole, and bounds a segment by their bytes. Overlapping pieces would still have missed a long query.

**Tests.** `TestAWordIsFoundHoweverItIsDecorated` and `TestLettersAreFoundAnywhereInALongWord`.

**Cost.** Indexes are made again. A PDF with a row of single letters is listed as skipped. None of 55 pages of four real PDFs was.
