# Replies were hidden from a reader without history

- **Found by** a model tester.
- **How it showed.** A reply that was written after the grant was not shown, if its thread had begun before.
- **Cause.** A thread whose first comment did not open was left out.
- **Fix.** If the first comment is only withheld, the thread begins with the first reply that opens.
- **Test.** `TestAReplyIsShownThoughItsThreadBeganBeforeTheGrant`.
- **Cost.** None.
