# A hand-over that failed opened what was deleted

- **Found by** a model tester, in the fix for Y1.
- **How it showed.** `owner remove` said that nothing was changed, and the would-be successor then opened deleted documents.
- **Cause.** The bequest has to be saved before the change, and the successor's device opened it at once.
- **Fix.** A device opens bequests only while its person is an owner. The bequest stays, so this stops no changed program.
- **Test.** `TestALeavingOwnerGivesHerSuccessorsRecoveryKeyEverything`.
- **Cost.** None.
- **Left.** `TestKnownIssueTheKeysOfAFailedHandOverCanBeOpened`. Sending the bequest after the change would lose the keys for good if the leaving owner's device stopped in between.
