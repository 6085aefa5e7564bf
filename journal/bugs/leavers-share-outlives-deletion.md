# A deletion hid that a leaver's share went on (A10)

**Found by** the model tester "core".

**How it showed.** The admin who had shared a story left, and kept her invitees. With no admin online, a writer's `rm` exited 0, and the guest read on.

**Cause.** A writer ends a share with a revoke that an admin signed beforehand. Hers was no longer valid, and having nothing to hand in was taken for success. A first fix said so, and changed nothing: the API answered every timeout with the write's state alone, and the client made up its own error from that.

**Fix.** Only the answer is fixed. The deletion looks whether the share has ended, and the API's 202 carries what is unfinished. `rm` and `mv` exit 3 and say that a guest still has the story. The share ends when an admin's device is online, since nobody else has the right.

**Test.** `TestADeletionSaysSoIfALeaversShareOutlivesIt`.

**Cost.** That deletion waits 5 s for an admin. The web app and synced folders wait for no other peer. So every writer's `status` names such a story for as long as its share lasts, and the web app shows that under **To review** (`TestTheStatusTellsOfAShareThatOutlivesItsStory`).
