# F2: a slow backup undid a redaction

**Found by** a model tester (clients).

**How it showed.** A backup was copied over a folder with its marker last. The old story was sent as an edit a second after it landed.

**Cause.** The folder waited one second for the marker, and then guessed.

**Fix.** A file that would bring back what another device took out or deleted is held, however long the marker takes. Any other return to an earlier version is sent, and its record says what it undid. When the marker shows a restore from before that, the undone version is put back. A known file that is being filled again also counts as the copy going on.

A limit of ten minutes first kept an old redaction from being taken for part of a later copy, so a later marker took nothing back. The files now decide: the edit is taken back if it came with an old date, or if every file that the backup has unchanged was written too.
Otherwise the edit stands, and the text that it replaced is written beside it and held. One's own deleted file is deleted again in the same way. After a restore, a file that the copy has not yet written is held if it goes back.

What a version undoes is noted before it is sent. Noted only afterwards, it was lost if the peer stopped just then, which made a test fail now and then.

**Test.** `TestALateMarkerTakesBackWhatACrashLeftUnrecorded`, `TestABackupUndoesNothingHoweverSlowlyItIsCopied`, `TestAMarkerThatComesAloneOverwritesNothingAndSendsNothing`, `TestACopyThatStallsAfterItsMarkerUndoesNothing`.

**Cost.** A new field in the folder's index. A search and replace that rewrites every file and takes one back to an earlier text, followed by a marker alone from before that, is a slow copy step for step, and is undone and listed. Deletions that a copy makes more than 30 s before its marker are not undone, and stay under Deleted.
