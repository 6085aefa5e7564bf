# A write under a removed admin's late grant counted

- **Found by** seed 1566 of `TestFaultSchedules`, with erasures. The fix for [W5](W5-new-terms-set-work-aside.md) had made it.
- **How it showed.** A writer left. An admin who had been removed, and was cut off, let her in again, and she wrote. Those writes counted, though they came 4 s after the admin's removal was confirmed.
- **Cause.** The admin's removal had seen her first grant live, so that became the late grant's heir. Her writes were then dated against her own leaving, which was confirmed only after the heal.
- **Fix.** A grant that had ended before another was made is not its heir.
- **Test.** `TestAGrantThatHadEndedBeforeAnotherWasMadeIsNotItsHeir`.
