# Someone who was given the history later missed some of it

- **Found by** the seeded test `TestCanReadEqualsMayRead`, which a model wrote.
- **How it showed.** They could not open the earlier versions of a document that had been restored.
- **Cause.** A horizon counted as in use only if it barred someone from an ordinary key, and theirs barred only the key for history. A device also did not look for gaps again when it gained the history.
- **Fix.** Both kinds of key count, and the device looks again.
- **Test.** `TestSomeoneWhoWasGivenTheHistoryLaterGetsThatOfARestoredDocument`, and seeds 3471, 3703 and 4119 of the seeded test.
- **Cost.** None.
