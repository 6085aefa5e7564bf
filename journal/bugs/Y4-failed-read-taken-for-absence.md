# A failed read was remembered as an absent document

- **Found by** a model tester.
- **How it showed.** After a moment without file descriptors a peer denied its documents until it restarted, and `put` made duplicates.
- **Cause.** The indexes of paths, notes, keys and inventories skipped what they could not read, and were kept.
- **Fix.** Each remembers what it could not read, and tries that again at its next use. It is also read again in the background and then announced, so that the caches above are dropped. Listings, look-ups, notes and comments fail meanwhile. `ls` also refuses while damage hides a document's path.
- **Test.** `TestAFailedReadIsNotTakenForAbsence`.
- **Cost.** While a document is damaged, each use of the path index tries to read it.
