# `erasures` said that every peer was done, while a guest still had the text

- **Found by** a model tester.
- **How it showed.** A shared story was erased while its guest was offline. `erasures` said "Every peer has carried it out", and he still read it.
- **Cause.** The erasure ends the share, and only those who still have access report. Nor does a writer's erasure wait for the copy, which an admin has to erase.
- **Fix.** Such an erasure has the field `guests`. It is said to be carried out by every host and member, and that a guest keeps the copy until online.
  Waiting for the guest would need a report from a device that has no access any more, or a share that outlasts its document.
- **Test.** `TestAnErasureSaysThatItDoesNotWaitForAGuestWhoseShareItEnded`.
- **Cost.** Nobody learns when the guest's device has dropped the copy.
