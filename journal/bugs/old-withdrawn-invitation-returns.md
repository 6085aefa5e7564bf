# An invitation that was withdrawn under 0.4.0 worked again after a restore

- **Found by** a model tester of the operator's tools.
- **How it showed.** The laptop was upgraded, ran online, and was then put back from a backup that was older than the withdrawal. The link admitted its holder.
- **Cause.** Only `invite withdraw` put a withdrawal in the person's list. One that was in the device's file alone, from an earlier version or a crash, never got there.
- **Fix.** What the list is owed follows from the file, and is added at each start as well.
- **Test.** `TestAWithdrawalThatOnlyTheDevicesFileHadOutlastsARestore`.
