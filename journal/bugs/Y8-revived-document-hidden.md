# A document that an edit brought back stayed hidden

- **Found by** a model tester.
- **How it showed.** A newcomer did not list it, and a returning writer's folder deleted his file.
- **Cause.** One withheld head hid the whole document, since it might have been a move.
- **Fix.** A mark says whether the head is a deletion, a move or an edit that lost. The newcomer picks the current version by the same rules as everyone.
- **Test.** `TestAnEditBringsADocumentBackForANewcomerUnlessItMovedAway`.
- **Cost.** None.
