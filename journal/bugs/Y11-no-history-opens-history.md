# A grant without history opened earlier versions

- **Found by** a model tester.
- **How it showed.** Such a reader opened an old edit that had lost, the history of a group that was opened later, and replaced public versions. A guest read the last too.
- **Cause.** Every head was listed as current. A grant to a group looked only at its own terms. Public versions have no keys.
- **Fix.** Only the version that is shown is listed for everyone. A grant to a group draws a horizon if any of its members lacks the history. The gate sends [stubs](../stubs.md) of replaced public versions. At first only the reader's own device hid them.
- **Test.** `TestAReaderWithoutHistoryGetsWhateverBecomesCurrentAndNothingElse`, `TestAGroupThatIsOpenedLaterKeepsItsHistoryFromThoseWithout`, `TestAReplacedPublicVersionIsHistory`.
- **Cost.** An admin without history cannot review edits that were set aside before they came.
