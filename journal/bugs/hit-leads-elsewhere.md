# A hit named another version, or opened at another page

**Found by** testers, who are models. While a colleague saved, 4 of 150 hits named a version that lacked the word. A hit for "Berg" opened at "iceberg".

**Cause.** A hit described the current version, with the snippet of the indexed one. The viewers sought the matched words inside other words.

**Fix.** A hit describes the version that was searched. The viewers seek whole words, and read a PDF's page as search does.

**Tests.** `TestAHitNamesTheVersionThatWasSearched`, `TestAHitOpensAtItsWholeWord` and `TestAHitMarksItsWholeWord`.
