# A grant without history opened earlier versions

- **Found by** a model tester.
- **How it showed.** Such a reader opened an old edit that had lost, the history of a group that was opened later, and replaced public versions. A guest read the last too.
- **Cause.** Every head was listed as current. A grant to a group looked only at its own terms. Public versions have no keys.
- **Fix.** Only the version that is shown is listed for everyone. A grant to a group draws a horizon if any of its members lacks the history. The reader's own device hides replaced public versions. It still stores them, so that part stops no changed program.
- **Test.** `TestAReaderWithoutHistoryGetsWhateverBecomesCurrentAndNothingElse`, `TestAGroupThatIsOpenedLaterKeepsItsHistoryFromThoseWithout`, `TestAReplacedPublicVersionIsHistory`.
- **Cost.** An admin without history cannot review edits that were set aside before they came.
- **Left.** `TestKnownIssueAReplacedPublicVersionIsStoredByAMemberWithoutHistory`. Three ways out were weighed, and none was built. The gate could withhold old public versions, but peers compare a scope's items as one set, and a new version reuses the old one's blobs.
  A public version cannot have a key that only some members hold, since hosts serve it to anyone. Erasing it at each new edition would take the public history from those who may read it. `erase --version` does that for one edition.
