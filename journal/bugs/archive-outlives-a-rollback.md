# An archive that outlived a rollback hid access records

**Found by** seed 7004 of `TestFaultSchedules`, with a host that is rolled back, under the timing of a trial change to the uplink.

**How it showed.** A host showed five versions as standing, and set them aside after a restart. It looked like a fault in judging them, but the host had started without two grants and all the records after them, among them two removals.

**Cause.** The host's log was rolled back to entry 34, and its archive was not. A start discards an archive that knows of a later entry than the log has, but erased entries did not count for that.
This archive had erased entries up to 60, which a start is to pass over. The log gave those numbers out again, and the next start passed over both copies of each grant.
An archive that had given up a scope after the snapshot passed the same check, and would have had that scope's entries erased.

It takes a rollback that leaves no trace in the log and spares the archive, such as a snapshot of `store/log` alone. Every snapshot in the simulation is of that kind.
A snapshot of the whole home takes both back, and the log notices a backup that is copied over it.

**Fix.** Each transaction of the archive notes how far the log is durable. A log that ends sooner has been rolled back, and the archive is built again.

| Other option, not built | Why |
|---|---|
| Count the erased entries too | It misses the scope that was given up |
| Note the log's last entry, durable or not | An ordinary power cut would cost the archive |
| Roll the archive back too in the simulation | It would hide the fault |

**Tests.** `TestAnArchiveThatIsNewerThanItsStoreHidesNoEntry`, both cases of which fail without the fix, and `TestAnArchiveOutlastsACrashThatTakesUnsyncedEntries`.

**Left.** The format is the same, so that no upgrade has to build the archive again. An older file is therefore covered only from its next transaction, and one that has already outlived a rollback has to be deleted.
