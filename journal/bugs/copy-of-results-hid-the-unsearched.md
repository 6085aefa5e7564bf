# A copy of results did not say what the search had skipped (V3)

**Found by** a tester, who is a model. On a light device, `search --copy-to` copied 14 of 40 matches and said nothing of the others.

**Cause.** The copy dropped the search's count of skipped documents.

**Fix.** The command prints that count before it copies, as a plain search does, and the API's answer has it as `skipped`. To refuse would have ended copying on every light device. The web app already shows the count above its button.

**Test.** `TestACopyOfResultsCountsWhatWasNotSearched`. **Cost.** None.
