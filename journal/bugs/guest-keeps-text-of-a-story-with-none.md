# A guest kept an erased text while the story waited for review

- **Found by** a model tester, twice in runs under faults.
- **How it showed.** An offline erasure of the current version crossed a rename, and the erasure of the first version. The team had no text. The guest still read the erased one.
- **Cause.** With no current version there was nothing to pass on, so the copy stayed. The rename had the erased bytes, so the copy's version still seemed to have its twin.
- **Fix.** The copy is deleted while all of the original waits for review, unless that is a dispute. A version that has crossed an erasure is no twin of one that was passed on, so that one is erased. The share lasts.
- **Test.** `TestAGuestLosesAnErasedTextThatARenameHadCrossed`.
