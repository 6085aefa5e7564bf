# Half-written comments, replies and messages vanished

**Found by** a tester, a model. They went on opening another tab of the page, on Esc in the list of names, and on a change of level.

**Cause.** Each page made its own text boxes, and the words lived only there.

**Fix.** `unfinished.js` owns the boxes, and pages borrow them. The inbox lists those that are out of sight, an erasure or a loss of access empties them, and the tab asks before it closes. They are kept out of the browser's storage, which no passphrase protects.

**Tests.** `TestUnsentWordsOutlastTheirPageAndGoWithTheirDocument`, `TestAnUnsentMessageOutlastsItsPageAndGoesWithItsSpace`.
