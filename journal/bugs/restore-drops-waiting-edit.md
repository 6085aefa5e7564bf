# Restoring a deleted document dropped the edit that waited for review

- **Found by** a model tester.
- **How it showed.** An offline edit that cut a name had crossed a deletion. After `restore` it was in no list, and the name was back.
- **Cause.** A restore followed every head, those that waited too.
- **Fix.** It leaves those heads alone, and they are merged as if they had come after the restore.
- **Test.** `TestRestoringADeletedDocumentKeepsTheEditThatWaited`.
