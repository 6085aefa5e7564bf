# A restored phone revived an invitation that it had withdrawn

- **Found by** a tester, which is a model, who read that a phone does not notice a restore. A test with real peers then showed this harm.
- **How it showed.** A linked phone withdrew an invitation while online. Its files were put back, and it let the holder in.
- **Cause.** A withdrawal outlasts a restore by being in the person's list, and a confined device published none.
- **Fix.** Such a device keeps a list of its own with the home peers, sealed to itself alone.
- **Cost.** One small list in the mailbox for each confined device.
- **What no design removes.** A page can keep nothing outside the browser's storage, and has no identity of a file to go by. So such a restore is like a snapshot of a whole disk, with [the same limits](../../docs/known-issues.md#with-no-known-fix).
- **Test.** `TestAPhonesWithdrawalOutlastsARestoreThatItCannotNotice`.
