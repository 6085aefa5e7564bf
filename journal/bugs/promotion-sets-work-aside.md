# A new owner's offline work was set aside when her old grant ended

**Found by** the model tester "tcore".

**How it showed.** An admin worked offline, and was made an owner. Her old last day then passed, or her inviter was removed. Her edit was set aside, and her removal of someone was void.

**Cause.** Her records named the grant, and only another grant can be a grant's heir.

**Fix.** Her grant no longer ends in those ways. A succession that promotes a member names rule set 5, and takes the dates off that member's grants. A cut of her inviter keeps her grant.
Making a seat an heir in the rules was the other way. It would change the fence for released sets, whose pinned answers refused even the change of dates without the mark.

**Test.** `TestSomeoneWhoIsMadeAnOwnerKeepsWhatTheyDidByTheirGrant`.

## Cuts further up

That fix kept her grant only when the cut was of her inviter. The removal of her inviter's inviter, a suspension, a revoke of the grant itself and the retirement of the device that made it still set her work aside.

**Fix.** Her seat is now the heir of her grant, where the succession names rule set 5 and every cut that ended the grant had seen it. Her versions then count as the seat's, and by rule 27 her removals are not late. The mark keeps the released sets as they were.
Sparing her grant at any depth was the other way. A cut lists only children, so the cascade and each walk up a chain would have had to change.

**Test.** `TestWhatANewOwnerDidByHerGrantOutlastsEveryCutThatHadSeenHerSeat`, `TestANewOwnersOfflineWorkOutlastsTheRemovalOfThoseAboveHer` and `TestModelAgreesWithTheProductOnPromotionsInAnyOrder`. All three fail without the fix.

**Cost.** Nothing for someone who was never an owner. A cut that had not seen the promotion still wins, and people whom she let in by the old grant fall with a cut two steps up, as they do with any heir.
