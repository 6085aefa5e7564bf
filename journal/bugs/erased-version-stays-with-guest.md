# A version that an admin without history erased stayed with the guest

- **Found by** a model tester.
- **How it showed.** `erase` said "Confirmed", and the guest read the version until an admin with the history came online.
- **Cause.** The copy's versions were erased when their twins were gone. A device that cannot read the whole history cannot tell that, and did nothing.
- **Fix.** Such a device finds the twins before it erases, and erases those.
- **Test.** `TestAnAdminWithoutHistoryErasesAVersionFromTheGuestsCopyToo`.
- **Cost.** If it is killed between the two erasures, the second waits for an admin with the history.
