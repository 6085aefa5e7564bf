# A new owner's offline work was set aside when her old grant ended

**Found by** the model tester "tcore".

**How it showed.** An admin worked offline, and was made an owner. Her old last day then passed, or her inviter was removed. Her edit was set aside, and her removal of someone was void.

**Cause.** Her records named the grant, and only another grant can be a grant's heir.

**Fix.** Her grant no longer ends in those ways. A succession that promotes a member names rule set 5, and takes the dates off that member's grants. A cut of her inviter keeps her grant.
Making a seat an heir in the rules was the other way. It would change the fence for released sets, whose pinned answers refused even the change of dates without the mark.

**Test.** `TestSomeoneWhoIsMadeAnOwnerKeepsWhatTheyDidByTheirGrant`.

**What is left.** A cut two or more steps above her grant still ends it, and so does the retirement of the device that made it, unless that keeps it.
