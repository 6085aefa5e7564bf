# A writer was not told that a guest still had the name (R9)

**Found by** a tester, who is a model. With the only admin off, a writer took a name out of a shared story by editing it. She saw "Replicated", and the guest read on.

**Cause.** Only admins read a guest's copy, so no other device knew what it had.

**Fix.** An admin's device notes which version it has passed on. For the rest of the team, a share is `behind` until that is the current one. The document's page, `put` and `shares` say so.

**Tests.** `TestAWriterIsToldThatAGuestWaitsForAnAdminsDevice`, and in the browser `TestAWriterSeesThatAGuestStillHasAnEarlierText`.

**Cost.** One note for each version that is passed on, or each pause in typing. The page waits 10 s before it warns, or it would flicker while an admin is online. An admin's device of an earlier release writes no note, so the share seems behind until that is upgraded. A synced folder says nothing.
