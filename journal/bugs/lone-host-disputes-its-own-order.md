# A lone host disputed a write that it had saved before the removal

- **Found by** the fault schedules.
- **How it showed.** In schedules 410297, 520407, 630712, 630923 and 631847 a saved write was disputed, so its document had no text.
- **Cause.** The host was unproven when it saved the write, so its receipt went by clocks. A restart or a reset then left too few of those.
- **Fix.** If the only host's first vote for a cut is by the running process, all that it had stored before the cut is in time (`hearing.votedAlone`). That rests on [the remover giving back a lost vote](rolled-back-lone-host-votes-twice.md). The simulation's check is unchanged.
- **Test.** `TestALoneHostNeedsNoClockForWhatItHadBeforeARemoval`.
- **Schedule 631144.** A crash took the host's very first vote, so its vote on the cut looked like that of a host with a new disk. A store's first vote is now synced at once (`TestSchedulesThatEndedInAWrongVerdict`).
