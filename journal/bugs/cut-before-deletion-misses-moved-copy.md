# An accepted edit of a moved copy brought back a name that was cut before a deletion

- **Found by** a model tester of the record of requests.
- **How it showed.** Ann cut a name and deleted the story, while Ben moved and edited it offline. Accepting his edit brought the story back with the name.
- **Cause.** Only the deletion was carried to the copy.
- **Fix.** If the copy has been edited, the text that was deleted is written there first, and the deletion follows that.
- **Test.** `TestAMovedEditThatCrossedADeletionComesBackWithTheCutBeforeThat`.
