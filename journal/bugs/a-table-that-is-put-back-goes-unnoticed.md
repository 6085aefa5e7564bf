# A file that was put back went unnoticed

**Found by** a model, by reading.

**How it showed.** With only `invitations.json` restored, as the hint for a damaged file advises, an invitation that had been withdrawn offline was open again. An older `settings.json` turned a proxy off. `status` said nothing.

**Cause.** Only the store knew when it was a copy.

**Fix.** Each write has a number, in the file and then in `store/tally`. A file with a lower number is named by `status` and `verify`. Rows that act unasked go through their `FromBackup` before anything reads them, and the settings keep their latest safeguards.
A checksum in the census was rejected: a crash between the two writes would look like a restore, and each write would need a second sync. The tally is never synced, since one that lags only notices less.

**Cost.** One small unsynced write for each write of a table. Release 0.6.0 takes the numbered files for damaged.

**What remains.** Nothing is noticed if the tally is lost or put back as well. If the rest of the store is too, the store notices. A `settings.json` from 0.6.0 or before, and a table from 0.5.0 or before, pass for edited.

**Tests.** `TestAFileThatIsPutBackIsNamedUntilThatIsAccepted`, `TestInvitationsThatArePutBackArePausedAndNamed` and `TestAWithdrawnPublicationThatIsPutBackStaysUnpublished`.
