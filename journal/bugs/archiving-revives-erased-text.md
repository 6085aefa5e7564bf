# Archiving revived an erased text

- **Found by** a tester, which is a model.
- **How it showed.** An edit that had crossed an erasure waited for review. After 9,000 unrelated saves it was the current text, with the erased sentence.
- **Cause.** Only versions in memory were looked at for such a crossing.
- **Fix.** Such a version is not archived, and so neither are its descendants. Older archives are made again.
- **Test.** `TestArchivingDoesNotForgetThatAnEditCrossedAnErasure`.
