# A reader without history could make the key for history

- **Found by** the seeded test `TestCanReadEqualsMayRead`, which a model wrote.
- **How it showed.** A reader without history opened an earlier version after someone else had listed it.
- **Cause.** That reader's device had made the epoch for history, and so had its key. Others then listed everything under it.
- **Fix.** A device without history lists none. An epoch is written under only if its maker may have it.
- **Test.** `TestAKeyThatAReaderWithoutHistoryMadeOpensNoHistory`.
- **Cost.** None.
