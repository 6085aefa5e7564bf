# A version that was replaced offline was listed as current

- **Found by** a model tester.
- **How it showed.** An offline writer cut a name from a tip. A reader without history was let in, the writer came back, and the reader got the version with the name.
- **Cause.** While the writer's backlog arrived, a colleague listed whichever version was the latest so far.
- **Fix.** A writer who hears of a horizon, or starts after one, marks their unsent edits as coming, on a page. The node holds their backlog until the vault has handled that event. The page and its epoch then go first.
- **What failed.** Making the page in the background lost the race on a busy device. Marking each edit as it is written was not built: it would cost a page, kept for good, for each offline save.
- **Test.** `TestAnOfflineRedactionHoldsThoughTheLinkDropsBeforeItIsSent`, and `TestAnOfflineRedactionHoldsHoweverBusyItsWriterIs`, which stops the writer's vault while the device returns. No test stops the device between the horizon and the page.
- **Cost.** A page, and perhaps a key, when a writer with unsent edits hears of a horizon. The backlog waits for that. A newcomer waits for such a document until the edit comes.
- **On a full disk.** At first the backlog went without the page if that could not be written. The page is now a duty: the node holds the backlog, and asks again until it is stored. The same goes for the page about a deletion, and a start looks for both.
  `TestAnOfflineRedactionHoldsThoughItsWritersDiskIsFull` and `TestADeletionHoldsThoughThereWasNoRoomToWarnOfIt` both gave the newcomer the name before that.
