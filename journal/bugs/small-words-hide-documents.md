# A clash asked about "and", and hid unrelated documents without a word (M2)

**Found by** a tester, which was a model.

**How it showed.** Two edits of one sentence clashed, and the merge asked about "and", "in" and "private". A new story about bishops who "met in private" was then kept from a reader without history. Her list said "Up to date", and `get` said "no such document". No writer saw the hold in the web app's inbox.

**Causes.** There were four.

1. The words that a clash spared went round the filter for articles and mended spellings. The filter also lacked many of the words that the manual promises.
2. The correction of the day won, and so undid the whole rewording, whose words were then asked about.
3. A reader's device took a document that was withheld for a while for one that was gone.
4. Only the editor asked for questions.

**Fix.** `isGrammar` now decides on every path, inside the merge. A corrected name and a rewording of other words are both made, and marked, so no word comes back. `Vault.HeldBack` counts the documents that are withheld for no final reason, and `ls`, `get`, `status` and the web app say so. The web app's inbox and lists show a writer each held story.

The filter alone did not pass the case: "private" does tell something, and nothing tells it from a handle such as "kim". The first fix wanted four words in a row before a word in small letters held another document. A checker, which was a model, showed that "We heard from kim on the phone" then got through, against a promise, and that was undone. So a clash that does keep "private" still holds a story with "met in private".
`get` keeps the code `not_found`, which the API defines as absent or hidden, and the space stays "in sync". Otherwise one open question would fail every script that probes a path or waits for a space.

**Tests.** `TestAClashSparesNoWordThatTellsNothing`, `TestOnlyAWordThatTellsSomethingIsPasted`, `TestARewordingBesideACorrectedDayHoldsNothing`, `TestAReaderIsToldOfTheDocumentsThatWaitForReview` and the browser's `TestAHeldStoryShowsInListsAndInItsWritersInbox`.

**Cost.** `ls` makes one more request. The web app asks for questions after changes, for at most 2% of the time.
