# An added sentence stayed behind, or landed after an abbreviation (M7, M9)

**Found by** testers, which were models, and by the merge's property test.

**How it showed.** One writer moved a paragraph and reworded much of it, while another added a sentence to it. That sentence stayed at the old place, and began the next paragraph. And if one wrote "Adm. Lund" where "him. Lund" had been, a sentence that the other added there came between the title and the name. Nobody was told of either.

**Cause.** A paragraph that has changed that much is seen as sentences that moved, and a whole sentence at their edge never went with them. "Dr." was on a list of titles, and "Adm." and "dott." were not.

**Fix.** `merge/added.go`. A sentence whose paragraph has left follows its neighbour and is marked, or loses as in a clash if that neighbour was deleted. A sentence that follows a stop is marked whenever the other side typed the word before that stop.

The second is a mark and no clash, so the sentence still stands in the wrong place until a writer looks. Nothing tells "Adm." from "Robin.", and a clash would cost the added sentence at every change of a last word.

`question list --json` also left out `holds`, `words` and `sentences` when they were empty, and now has them.

**Tests.** `TestASentenceThatIsAddedToAMovedAndRewordedParagraphNeverStaysBehind` and `TestASentenceThatIsAddedAfterWhatMayBeAnAbbreviationIsMarked`.

**Cost.** More marks, which hold nothing back.
