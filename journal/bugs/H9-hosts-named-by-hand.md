# A former member could not trust hosts that an owner had named

**Found by** the project's journal, and a model tester.

**How it showed.** After an owner replaced every host by hand, a removed laptop kept its copy, a dismissed host stayed "needed", and its `drain` waited without a reason. So did a host whose resignation crossed the other dismissals.

**Cause.** An owner's appointment may be a thief's, so it counts only once the earlier hosts confirm it. They had gone, and a former member was sent none of their votes.

**Fix.** A lineage carries votes. One whose heads name an appointment can be checked without the appointment's past, and most hosts' votes stand in for approvals. Votes on records that the former member has already confirm those. `drain` gives a reason if no known host is in reach.

Taking the owner's signature alone was rejected: a stolen device could then make a returning peer erase a last copy.

**Test.** `TestARemovedMemberErasesThoughTheOwnerReplacedEveryHostByHand`, `TestAHostThatWasDownWhileTheOwnerReplacedEveryHostHandsOver` and `TestAnOwnersAppointmentTakesTheWordOfMostHosts`.

**Cost.** A former member sees those grants, and the times of those votes. An appointment that most hosts first got along with later records has no such votes, and is not shown.

## Crossed dismissals stopped the space

**Found by** playing `playMove` without the owner's override. Of 3,000 seeds, 24 left the new hosts without a lease and 37 left an old host needed.

**Cause.** A host resigned, the other two confirmed that, and it was switched off. The owner had dismissed those two without having seen it. To her and the new hosts, the resignation then needed the answer of the host that had gone.

**Fix.** For a change of hosts that another has crossed, a former host's latest signed vote counts. All 24 seeds pass. Counting it only where no voter is still a host left 10 failing.
It is not counted for other changes, since a signed vote outlives a lost disk.

**Test.** `TestASpaceGoesOnAfterAResignationHasCrossedTheOtherDismissals`. `playMove` now requires the new hosts to be at work before any override.

## A forgotten resignation confirmed a removal

**Found by** a model that reviewed that fix, in the simulation.

**How it showed.** A host resigned with only the owner in reach, who had dismissed a second. It lost its disk, and caught up from the others without either record. Minutes later the owner reached the third host alone.
Her device still had the old vote, counted it, and so took that host for the only one. It called a removal confirmed while the other two went on serving the removed person.

**Cause.** The third host had the later vote, but a device asks for votes only when it is in doubt.

**Fix.** Before a peer says that it has a record, it sends the latest vote of each dismissed host of that time which has changed disks and is not for the record (`voteFlow.correct`). The test is `TestAResignationThatItsHostHasForgottenConfirmsNoRemoval`.

**That left a gap.** A partition could begin after the wiped host had caught up, and before its next vote had reached the third.

**Second fix.** A signed vote no longer counts where its host, having forgotten it, could prevail with the hosts that are not known to have the change (`signedFor`, `Voters.HingesOn`).
Where changes have crossed, that holds for every kind of signed vote that stands in for an answer, until its host's dismissal is confirmed or it says that it is out. In the case that stopped spaces every other host has voted too, so the vote still counts there.
No message is new. The test above now plays both moments, and `TestACrossedResignationIsConfirmedOnceEitherHostThatLeftAnswers` shows that the change does not wait for both.
A first version waited for the host's answer about each of its dismissals, though it is told of only one. That stopped the fault schedule "113 with hosts that retire".

**Cost.** If both hosts that left are out of reach, the one that stays waits for either, or for `host abandon`. It cannot tell them from two hosts that go on without it.

**Limit.** The rule allows for one lost disk among those that voted. Against a second there is only `voteFlow.correct`.

## A dismissed host did not find them

A host that was down while an owner replaced the others by hand had nobody to call, since a space without a policy was not sought. One that is still needed now asks ever more of the directory. Its address is public anyway.
The test is `TestAHostThatWasDownFindsTheHostsThatWereNamedInItsPlace`.

## Nor did a removed device

It asked nobody either. It now asks its home peers and the hosts of its spaces, which it deals with anyway. A model tester showed that it may not have called each of its three home peers before, so up to two more peers see its address, a source's too. That covers a network of up to three community peers, and a move to a host that the person already uses.
The test is `TestARemovedDeviceFindsANamedHostThatItDealsWithAnyway`.

## Still open

| Case | Why | Script |
|---|---|---|
| The hosts were named by hand, all that a removed device knew have gone, and it deals with none of the new ones | Asking every community peer would show them all the staff's addresses at each outage, which is what naming hosts avoids | e2e/known/removed_device_outlives_named_hosts.py |
| The earlier hosts were dismissed before they could vote on a successor, as in 27 of those seeds | It sees an owner's appointment with too few votes, which is what a thief's looks like | e2e/known/dismissed_host_stays_needed.py. `playMove` keeps its override, and adds such a host again |

Neither is shown to be impossible. Two fixes were worked through, and not built.

- A notice could name the new hosts to removed people. The owner cannot tell who has erased their copy, so everyone who was ever removed would hear of each move. It would also expire with the mailbox.
- A lineage could carry the dismissals with their votes, so that fewer are needed. In the script no host is left between the dismissals and the appointments, so the owner's signature alone would count. A former host cannot know that the signing device has been retired, and would give up what may be a last copy to a thief's host.

## Rosters

[Rosters](../rosters.md) replaced the votes in a lineage, and all that is said above about crossed dismissals. They close the second open case: the last hosts sign that there are none, and only then does an owner's signature count alone.
The test is `TestAHostThatWasDownWhileTheSpaceHadNoneHandsOver`, and `playMove` has lost its override.

[Detours](../detours.md) close the first, within one network. The test is `TestDevicesFindANamedHostThatTheyHaveNeverDealtWith`.
