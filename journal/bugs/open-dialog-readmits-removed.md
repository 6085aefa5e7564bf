# A dialog that was left open let a removed person in again

- **Found by** a model tester, on the real programs.
- **How it showed.** Go ahead in a held version's Review gave a new share to a guest whose share had just ended. Add an owner made an owner of a member who had just been removed.
- **Cause.** Both sent their request anew, with nothing of what had been shown.
- **Fix.** Each looks again just before it sends, and refuses if the share, the summary or the people on offer have changed. So does the Share dialog, for a share that it showed.
- **Tests.** `TestAnOpenReviewDoesNotRenewAShareThatHasEnded`, `TestAnOpenDialogMakesNoOwnerOfSomeoneWhoHasBeenRemoved`.
- **What remains.** A removal that has not reached the device by then is concurrent with the grant.
