# A laptop from a backup wiped times from the access log

**Found by** a model tester.

**How it showed.** An owner's laptop was put back, and she let someone in before it was online. Her changes since the backup lost their times on every device.

**Cause.** A device keeps its times in pages, and rewrites the last. Only the latest version of a page was read, and that was built on the backup's.

**Fix.** The log reads every version of every page, since times are only ever added. Logs that were hit mend by themselves. Holding the write until the laptop had caught up would have lost the new time at a restart.

**Test.** `TestALaptopFromABackupWipesNoTimesFromTheLog`.

**Cost.** `access-log` and `who --on` open every note of the space, and fail while one cannot be read from the disk.
