# A Word file with a cut name wins a clash

**Found by** a test that failed now and then in CI.

**How it showed.** One writer cut a name from a Word file, and another, apart, cut more words and kept the name. The second became the document.

**Cause.** Of two sides that undo each other's cuts, the one that was online won, or else the one that brought back fewer words. In prose the name is then blanked, which a Word file does not allow.

**Fix.** Where it cannot be blanked, the side without a cut name wins. A tester, a model, showed that this missed tables, a name that opens a sentence, and a file that had moved. One measure now serves them all. If each has the name that the other cut, one of them stays.

**Test.** `TestOfTwoWordFilesThatUndoEachOthersCutsTheOneWithoutTheNameWins`, `TestOfTwoFilesThatCannotBeBlankedTheOneWithoutTheNameWins`.
