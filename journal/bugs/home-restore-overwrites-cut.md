# Restoring a home overwrote an unsent cut

**Found by** a tester, a model, on the real programs.

**How it showed.** A name was added to a synced file, and cut again while the peer was stopped. The home was put back from a backup, and the folder wrote the name into the file again.

**Cause.** With an old index, a file that equalled any version was taken for that version, and brought up to date.

**Fix.** Such a file is held if it is dated after that version, also if the backup is older than the file and has no record of it. The folder's marker did not go back, so nothing shows that it is a backup's.

**Tests.** `TestRestoringTheIndexOverwritesNoUnsentCut`.
