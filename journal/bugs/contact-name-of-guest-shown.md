# The team was shown an admin's private name for a guest

**Found by** a tester, a model. A reader's `who` and `shares` gave the name under which the admin kept that contact.

**Cause.** The share's note, which the whole team reads, stored what the admin called the person.

**Fix.** The note has no name. An admin's device passes on the one that the guest gives on joining. Notes of earlier releases keep theirs, since the group's record vouches for their bytes, but nothing shows it.

**Tests.** `TestTheTeamKnowsAGuestByHisOwnNameAndNotByAnAdmins`.
