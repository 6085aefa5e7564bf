# A write after its author's last day counted (A5)

**Found by** the model tester "core".

**How it showed.** Without hosts, or with them down, nobody could revoke a writer on his last day. His later edit was saved on a colleague's device, and stayed current.

**Cause.** A date that had come only stopped sending. The verdict went by the revoke, which came later still.

**Fix.** A peer takes no versions or vouches from an author whose right to that scope has ended by the date. The author hands them over once revoked, and they are late.
Only the author's own connection is refused. Refusing by author would keep his earlier work, and all that builds on it, from a colleague who was away.

**Test.** `TestAWriteAfterItsAuthorsLastDayIsLateThoughNobodyHasRevokedHer`.

**Cost.** In a space that has had an end date, each write from its author costs a walk up its grants' chain. A colleague whose clock is slow still takes such a write.
