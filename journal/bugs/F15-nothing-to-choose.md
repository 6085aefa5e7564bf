# F15: a conflict copy had nothing to choose

**Found by** a model tester (browser).

**How it showed.** Two people each only added a last paragraph while apart. Both were kept, and a conflict copy was made as well.

**Cause.** Two insertions at one place are a conflict, whatever the partial merge then keeps.

**Fix.** If both only added paragraphs, and the result has them all, there is no copy (`merge.OnlyAdded`), whether the texts were typed or saved as files. Lines with no stop between them count as one paragraph, since they may be one sentence.
The fix's own tester, a model, showed two sections with one equal line being shuffled into each other, so that one source's words stood under another's name. Additions that share a paragraph therefore still conflict (`TestSectionsThatShareALineAreNotShuffledIntoOne`).

**Test.** `TestParagraphsThatBothOnlyAddedNeedNoCopy`, `TestParagraphsThatBothAddedApartAreKeptWithNoCopy`, `TestLinesThatBothAddedToOneSentenceAreNoParagraphs`.

**Cost.** A join that conflicts also works out the partial merge.
