# A peer that had missed an extension ended the old grant

**Found by** the model tester "tcore".

**How it showed.** A host, or without hosts an owner's laptop, was off or cut off while someone was extended. On the old last day it revoked the old grant, which put out that person's invitee.

**Cause.** Revoking took a second clock, but not current records.

**Fix.** A peer revokes only once it has caught up. Until then it neither serves nor takes writes from those whose time is up by its own records. It goes on serving everyone else, so a long lease still works with most hosts away.

**Test.** `TestAPeerThatMissedAnExtensionEndsNothing`.

**Cost.** With most hosts away, the revoke itself waits for them. Without hosts, two devices that have both missed the extension can still agree to end the grant.
