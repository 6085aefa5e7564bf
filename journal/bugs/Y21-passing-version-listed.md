# A version that was replaced offline was listed as current

- **Found by** a model tester.
- **How it showed.** An offline writer cut a name from a tip. A reader without history was let in, the writer came back, and the reader got the version with the name.
- **Cause.** While the writer's backlog arrived, a colleague listed whichever version was the latest so far.
- **Fix.** A writer who hears of a horizon marks their unsent edits as coming, on a page that is sent at once. The page is made while the two ends still compare what they hold. Nothing holds the backlog for it, so a very busy device can be too late.
- **Test.** `TestAnOfflineRedactionHoldsThoughTheLinkDropsBeforeItIsSent`.
- **Cost.** A page, and perhaps a key, when a writer with unsent edits hears of a horizon. A newcomer waits for such a document until the edit comes.
