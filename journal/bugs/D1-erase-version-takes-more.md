# `erase --version` destroyed the whole document

**Found by** two model testers, "saved" and "history".

**How it showed.** An admin erased the only version on her offline laptop, and her colleague's later versions were destroyed everywhere. After a move it took the history at the old place.

**Cause.** A request that named every version on this device was turned into one for the whole document.

**Fix.** Only a request with no version is for the whole document. One that would leave comments with no version is refused.

**Test.** `TestErasingTheOnlyVersionHereTakesNothingElse`, `TestErasingTheVersionThatAMoveMadeLeavesTheEarlierHistory`.

**Cost.** None.
