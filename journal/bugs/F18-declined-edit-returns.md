# F18: a declined edit could return through a clash

**Found by** a model tester (review).

**How it showed.** One side declined an edit, and the other had merged it. If the two then clashed and the second saved later, its whole text kept the name, with the declined words.

**Cause.** The later save always won.

**Fix.** The side that declined a version which the other builds on keeps the name (`settle/gap.go`).

**Test.** `TestADeclinedEditDoesNotReturnThroughALaterSaveThatClashes`.

**Cost.** Each join reads the merges on both sides.
