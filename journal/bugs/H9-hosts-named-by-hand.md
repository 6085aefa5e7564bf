# A former member could not trust hosts that an owner had named

**Found by** the project's journal, and a model tester.

**How it showed.** After an owner replaced every host by hand, a removed laptop kept its copy, a dismissed host stayed "needed", and its `drain` waited without a reason. So did a host whose resignation crossed the other dismissals.

**Cause.** An owner's appointment may be a thief's, so it counts only once the earlier hosts confirm it. They had gone, and a former member was sent none of their votes.

**Fix.** A lineage carries votes. One whose heads name an appointment can be checked without the appointment's past, and most hosts' votes stand in for approvals. Votes on records that the former member has already confirm those. `drain` gives a reason if no known host is in reach.

Taking the owner's signature alone was rejected: a stolen device could then make a returning peer erase a last copy.

**Test.** `TestARemovedMemberErasesThoughTheOwnerReplacedEveryHostByHand`, `TestAHostThatWasDownWhileTheOwnerReplacedEveryHostHandsOver` and `TestAnOwnersAppointmentTakesTheWordOfMostHosts`.

**Cost.** A former member sees those grants, and the times of those votes. An appointment that most hosts first got along with later records has no such votes, and is not shown.

**Still open.** `playMove` in the simulation still uses the owner's override after crossed dismissals, and adds again a host that knew no successor. Without both, seeds 128, 131, 136 and 138 of 120 to 139 leave a host needed.
