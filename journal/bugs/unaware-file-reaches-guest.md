# A file reached a guest of whom its writer had not heard

- **Found by** a model tester, once. It then repeated on the real program.
- **How it showed.** A story was shared while a writer was offline. He put a closed group's file over it, and the guest got that with no question to anyone.
- **Cause.** The guard runs on the writer's device, which knew of no guest.
- **Fix.** The admin's device holds back a version whose author lacked the share's record, unless it was typed in the editor, where the guard does not ask about origins either. Sharing the document again sends it.
  Holding only what the guard had recognised would need a mark in the version from every way of writing, and the guard does not look at a write that is confirmed.
- **Test.** `TestAFileFromAWriterWhoHadNotHeardOfAShareIsHeld`.
- **Cost.** A harmless `put` or folder edit that crosses the making of a share is held too, with the edits that follow it.
