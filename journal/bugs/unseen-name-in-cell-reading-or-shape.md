# A name was published from a covered cell, a phonetic reading or a shape's name

**Found by** a tester (a model), with hand-built files (R20).

**How it showed.** `publish` neither cleaned nor warned of a name in a Word cell that a merge covers, in Excel's reading of a cell, or in an SVG's `id` and `data-name`.

**Cause.** The first two counted as text on show. An SVG's attributes were not compared with its text at all.

**Fix.** All three are reported unless the file shows the same words. They stay in the copy, since other parts may refer to them. The names that drawing programs make up are excused by a list.

**Test.** The examples in `metadata/unshown_test.go`, each with the name on show and not.

**Cost.** A Japanese workbook with readings, and a drawing whose layers someone has named, now get a warning.
