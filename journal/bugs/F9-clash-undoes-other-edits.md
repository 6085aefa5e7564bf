# F9: one clash undid the earlier writer's other edits

**Found by** a model tester (browser).

**How it showed.** After a clash in the editor, a source's name that the other writer had taken out was back, or there were two headlines.

**Cause.** The partial merge worked on runs of changes, and gave up as a whole if any of its checks failed.

**Fix.** It now follows each sentence of the base into both texts, through moves and rewordings (`merge/lineage.go`), and decides sentence by sentence (`merge/blend.go`). Matching by likeness is a guess, so it is used only where a conflict copy is made as well.

**Test.** `TestAClashCostsOnlyItsOwnSentence`, `TestAMergeOfProseKeepsWhatEachSideDid`, and `TestAClashAndItsChoicesLeaveTheRestAlone` in a browser.

**Cost.** None that was measured.
