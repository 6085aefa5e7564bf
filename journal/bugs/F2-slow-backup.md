# F2: a slow backup undid a redaction

**Found by** a model tester (clients).

**How it showed.** A backup was copied over a folder with its marker last. The old story was sent as an edit a second after it landed.

**Cause.** The folder waited one second for the marker, and then guessed.

**Fix.** A file that would bring back what another device took out or deleted is held, however long the marker takes. Any other return to an earlier version is sent, and its record says what it undid. When the marker shows a restore from before that, the undone version is put back. A known file that is being filled again also counts as the copy going on.

**Test.** `TestABackupUndoesNothingHoweverSlowlyItIsCopied`.

**Cost.** A new field in the folder's index. A file with a new date is put back only within ten minutes of the marker, so that an old redaction is never taken for part of a later copy. Deletions that a copy makes more than 30 s before its marker are not undone, and stay under Deleted.
