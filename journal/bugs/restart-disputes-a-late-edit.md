# Restarting the hosts turned a late edit into a dispute

- **Found by** a model tester.
- **How it showed.** An edit from 10 s after a removal was set aside. After the hosts were killed and started, its document had no text.
- **Cause.** In a large space most receipts get no verdict, and are heard again. To call one late took a comparison with the voter's present clock, which a restart can leave without force.
- **Fix.** A reading from the run that voted, and later than any drift explains, is enough by itself (`Present.follows`).
- **Test.** `TestAWriteThatIsLateBeyondAllDriftStaysSoAfterTheHostsRestart`.
- **Receipts nearer to the vote** were still disputed when they were heard again. They now share one verdict for each version and hearing, which lists them all (`ruleTogether`). The test is `TestACrowdsReceiptsThatAreCloseToTheVoteStayLateAfterTheHostsRestart`.
- **Options that lost.** A verdict for each would cost the square of the space's size again. One for "every date after this" is unsound, since another holder's clock may have drifted the other way. A host's private note would not help a fellow that hears the receipt later.
- **The script's set-up** later failed, since the leaver heard of his removal across the partition. Its filter stopped only callers' packets, so a quiet connection still carried what a host sent. Release 0.7.0 does the same if the removal follows the partition by 1 s and not 5. Which change leaves such a connection open for longer was not found. The copy in `e2e/cases` stops both directions.
