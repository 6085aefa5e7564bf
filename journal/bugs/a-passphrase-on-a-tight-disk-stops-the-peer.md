# A passphrase on a tight disk stops the peer

**Found by** a model tester.

**How it showed.** The peer stopped half way through sealing its home, and the command went on waiting.

**Cause.** Sealing copies one file at a time, and nothing checked for room before the new key was made durable.

**Fix.** Setting or removing a passphrase is refused beforehand, with the room that is lacking. A disk that fills meanwhile still stops the peer, whose next start carries on.

**Test.** `TestAPassphraseIsNeitherSetNorRemovedWithoutRoomToRewriteTheHome`.
