# New terms cancelled an admin's pending erasure

- **Found by** a model tester.
- **How it showed.** An admin erased a document offline while the owner gave her a last day. The erasure was refused, though she was an admin all along.
- **Cause.** An order was judged by the grants that it named, and not by [their heirs](W5-new-terms-set-work-aside.md).
- **Fix.** It holds through heirs of the level that it used. Release 0.4.0 called such orders refused and signed nothing, so the plain fix would have set them off after an upgrade. Only orders with a new mark, `Heritable`, count through heirs.
- **Test.** `TestAnErasureOutlastsNewTermsOnlyIfItsSignerKeptTheRight`, `TestAnOrderThatAnEarlierReleaseRefusedForNewTermsDoesNotGoOff`.
- **Cost.** One bit in an order.
