# A peer that had been stopped cleanly could not start on a full disk

- **Found by** a model tester of the operator's tools.
- **How it showed.** `serve` exited 1 with "write serve.pid: no space left on device", so nothing could be read or served. After a kill, which leaves that file, it started.
- **Cause.** Failing to record the process's ID was fatal, though only `cluster` reads it.
- **Fix.** The peer logs that and goes on. `cluster` says so if it finds a peer running with no record, where it used to take it for stopped.
- **Test.** `TestAPeerServesThoughItCannotRecordItsProcess`.
