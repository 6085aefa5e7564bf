# C7: a photo or link that was deleted with Track Changes was published

- **Found by** a model tester of the clients.
- **How it showed.** The public copy of a Word file had no deleted words, but still had the deleted photo and the address of a deleted link.
- **Cause.** Cleaning cut elements out of the text, and left the relationships and members that only they used.
- **Fix.** After cleaning, relationships that their part no longer names go, then footnotes with no mark, then every member that nothing leads to. OpenDocument loses the pictures and objects that its text does not refer to.
- **Test.** `TestExamine`, with the examples of remnants_test.go.
- **Cost.** Each part is parsed up to three times. Cleaned copies have other bytes than before, so a copy is marked with the edition of its cleaner, and erasing any version of a file that cleaning changes also erases the public versions of an earlier edition (`TestErasingAFileReachesWhatAnEarlierCleanerMadeOfIt`). Copies that are public already stay as they are until they are published again.
