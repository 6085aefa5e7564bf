# F4: a missing bind mount deleted its files

**Found by** a model tester (public reports).

**How it showed.** A directory was bind-mounted inside a folder. At a start without the mount, its documents were deleted for everyone.

**Cause.** Only another device number marked a mount, and nothing remembered one.

**Fix.** The folder stores its mount points before it looks into them (`folder/mounts.go`). One that is bare or gone is an error for that directory, so nothing there is missing and nothing is downloaded into it. The same holds for another drive that was mounted over synced files.

A mount that the folder has never seen, as at the first start after an upgrade, is known by its mount point: an empty directory that has not changed since before the last sync, and is not the one that the files were in. Nothing can have been deleted from that, so its files are fetched again.

**Test.** `TestAMissingMountDeletesNothing`, `TestAMountThatWasNeverSeenDeletesNothing`.

**Cost.** One `statx` for each directory in a scan. Bind mounts are recognised from Linux 5.8, once a scan has seen them mounted. An unseen mount's files are downloaded into its mount point. If that has gone too, or has files of its own, it cannot be told from a deletion.
Fetching back every missing directory at the first start after an upgrade would cover it, but would undo the far commoner real deletion.
