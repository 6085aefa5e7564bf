# A deleted group's members went on reading what was open to it

**Found by** a model tester.

**How it showed.** After `group delete paper/freelance`, its member read what was written later in `paper/style`.

**Cause.** A deletion is an erasure, and cuts no grant.

**Fix.** An owner's device revokes each live grant to a deleted group. The command does so at once, names the places, and waits for the hosts. Upkeep does the same, which covers a crash, a grant that crossed the deletion, and groups that an earlier release deleted.
Those whom the group's members let in by name are kept, since only the group was named.

**Not chosen.** Cutting the grants on the deleted group. Its members would then hear of their removal in place of the erasure, and a grant that crossed the deletion would still let someone through.

**Test.** `TestDeletingAGroupEndsWhatWasOpenToIt`, `TestAGrantThatCrossedItsGroupsDeletionIsEnded`.

**Cost.** A grant that crossed the deletion stands until an owner's device has heard of both.
