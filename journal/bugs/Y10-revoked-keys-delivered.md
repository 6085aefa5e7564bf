# A key for a revoked grant was still delivered

- **Found by** a model tester.
- **How it showed.** Someone who was let in by mistake, removed, and let in again without history got the first grant's key from the hosts.
- **Cause.** The gate asked only whether the addressee read the scope.
- **Fix.** The gate drops an envelope from before a horizon unless a live grant opens keys that old, or the person's own device made it. Narrower terms draw a horizon, and list no history until the wider grant is gone.
- **Test.** `TestAKeyThatWaitsForARevokedGrantIsNotDelivered`, `TestNarrowerTermsHoldForSomeoneWhoWasSentNothingYet`.
- **Cost.** None. An epoch that was made while the first grant stood has the person's envelope inside it, and is not covered.
- **Left.** `TestKnownIssueAKeyFromDuringARevokedGrantOpensOldVersions`. The envelope is part of a signed item that later readers need, so the gate can neither cut it out nor drop the item. It opens only what the first grant had opened to that person.
