# Comments follow their sentences

A comment is pinned to a stretch of one version, and has to be found in each later one. Testers, which are models, showed two faults. Moving a paragraph detached the comments at its ends. Replacing a paragraph put its comment on words of the new one.

The old search looked for the passage with 48 bytes around it, which reach into the neighbouring paragraphs, and then trusted a diff of the whole text. To a diff a move is a deletion, and two unrelated paragraphs have their spaces and small words in common.

| Option | For | Against |
|---|---|---|
| Keep the surroundings within the paragraph, and check what the diff finds | Small | A sentence that moves between paragraphs is still lost, and the search would have four special cases |
| Pin comments in the editor's Yjs state | Exact while people type | A cut and paste is a deletion there too, and files from other programs have no such state |
| Pair the sentences of the two texts, and diff only within a pair | Moves, splits and joins are one case. No diff of the whole text | Needs a measure of likeness, and so thresholds |

The last was built, as `internal/content/passage`. The others were weighed by reasoning only. Words weigh as much as they are long, which needs no list of small words for each language. In scripts without spaces, pairs of letters count as words.

Its test gives five paragraphs, two of which end in the same sentence, a random order and a new word each, 200 times. Every word is found again in its own paragraph.
