# Restarting the hosts turned a late edit into a dispute

- **Found by** a model tester.
- **How it showed.** An edit from 10 s after a removal was set aside. After the hosts were killed and started, its document had no text.
- **Cause.** In a large space most receipts get no verdict, and are heard again. To call one late took a comparison with the voter's present clock, which a restart can leave without force.
- **Fix.** A reading from the run that voted, and later than any drift explains, is enough by itself (`Present.follows`).
- **Test.** `TestAWriteThatIsLateBeyondAllDriftStaysSoAfterTheHostsRestart`.
- **What is left.** A receipt that is nearer to the vote, or has no reading of a voter's clock, can still be disputed when it is heard again. Any dispute still outweighs every "late".
