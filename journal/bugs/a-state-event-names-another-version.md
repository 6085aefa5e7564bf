# A state event names another version

**Found by** a model tester.

**How it showed.** Of three offline saves, only the last was ever reported as saved.

**Cause.** The event carried only the document, and was filled in from its current version.

**Fix.** It carries the version.

**Test.** `TestEachVersionThatBecomesSavedHasItsEvent`.
