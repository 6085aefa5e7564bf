# An addition landed under the wrong heading, person, columns or footnote (M3, M4)

**Found by** a tester, which was a model, from bug reports of other merging tools.

**How it showed.** A paragraph that was added under "Off the record" came out under "On the record", once a colleague had moved or deleted that section, or added one. A new row stood under changed columns. Two new footnotes had one number. Nobody was told.

**Cause.** The merge knew paragraphs and sentences, and nothing of what they stand under or cite.

**Fix.** `merge/outline.go` reads with goldmark what each block stands under. A table's header counts as a heading. `merge/structure.go` follows a move, orders two additions at one place, and makes an addition clash with the deletion of its section.
Those three rules cannot foresee every route, so the result is checked as well. An added or moved paragraph is marked if it stands under other words than it did for its writer, and so is a citation whose note differs. `Files` takes such a merge for a clash, since its callers cannot mark anything.

A second tester then showed the same fault with a bold line, or one in capitals, as the heading. So any short first line with no stop now counts as the lowest kind of heading. That is a guess, and it only orders, marks or keeps a copy. Its price is a needless mark if a byline is changed while a colleague adds a paragraph.

| Option | Outcome |
|---|---|
| Renumber footnotes, and move a row's cells | Not built. It is a guess that rewrites text |
| Only mark an addition whose section is gone | Not chosen. A mark holds nothing back, and the paragraph would be on the record |
| Trace headings by their tokens, so that a reworded one counts as the same | Not built. "Off the record" to "On the record" is a rewording |

**Tests.** `TestAnAdditionKeepsItsMeaningOrTheMergeSaysSo`, and `TestRateOfClashingPairs`. The second draws 2,000 pairs of edits that are chosen to meet: respelt names, rewordings, sections, columns and footnotes. None has a placeholder, none is silently wrong, and none is held for words that a clash kept. 229 clash and 160 are marked.

**Cost.** A merge in which a side added or moved a paragraph parses up to three texts as Markdown. Rewording a heading while a colleague adds to its section now leaves a mark.
