# `who --on` obeyed void cuts, and left out someone whose removal was pending

**Found by** a model tester.

**How it showed.** It left out people who had read a document at that time, and the log told of a removal that had no effect.

**Cause.** The history was replayed without the void marks, and a cut was dated only by when it was signed.

**Fix.** Void records are replayed as void, and the log says so. The signer notes a second time when its cut is confirmed, and those whom it cuts count as readers until then.

**Test.** `TestPastReadersIncludeThoseWhoseRemovalWasPendingOrVoid`.

**Cost.** One more note for a cut that takes over a second to confirm. Earlier cuts have no such time.

## The web app left out guests

**Cause.** Its page asks about a whole space or group, and guests were counted only in the answer about one document.

**Fix.** The answer about a scope also lists those who were guests of its documents then, marked as guests.

**Tests.** `TestWhoCouldReadADocumentIncludesItsPastGuests` and `TestThoseWhoCouldReadOnADayIncludeGuests`.
