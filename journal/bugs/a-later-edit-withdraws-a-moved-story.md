# A later edit withdraws a moved story

**Found by** a model that tested [the fix for cuts that cross a copy](copy-keeps-a-cut-that-crossed-it.md).

**How it showed.** Ben moved a story, published it and copied it. Three seconds later Ann, offline, changed a word. The story was withdrawn, and the copy blanked.

**Cause.** The version that carries an edit to a moved story lacks the edit's date, so it always counted as earlier.

**Fix.** The edits at the old place are asked for their dates. If they cannot be read, or any is earlier, all still count as earlier.

**Test.** `TestACopyOfAMovedStoryMissesOnlyAnEarlierCut`.

**Copies that were none.** A copy whose place was not noted is found by its first version's bytes. That also matched the moved original, and any empty document. Both are now left out. No Go test shows these two: those that were tried passed without the fix.
A match by size alone, once the text has been erased, can still be wrong. Noting every copy's place would end that.
