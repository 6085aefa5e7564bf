# A lead who left or was suspended took others along

- **Found by** model testers of members and teams (T5, T11, T12, T14, T32).
- **How it showed.** Suspending an owner put out the team that she had let in. An admin's own invitee fell when she left a team. A handover emptied the team's spaces. An offline demotion left a gap that set work aside. People whom a removed lead had just added, or who fell with two suspensions, were shown to nobody. A replaced only lead kept her spaces in silence.
- **Cause.** Grants hung on whichever grant of their issuer was nearest an owner, and ending a place cascaded. The old grant of a changed place was ended even if the new one could not be made.
- **Fix.** A suspension is owed of no owner. A grant rests on a lead's only if nothing else serves. Ending a place keeps the team, and the admins are told if it has no lead. The old grant waits for the new. The fallout covers both silent losses. A change of a team's owners goes on into its spaces, and exits 3 where it cannot. There the team's people leave a note, on which an admin's device asks the team's hosts and ends the grant.
- **Test.** `TestALeadWhoLeavesTakesNobodyAlong`, `TestASuspensionOwesNothingOfAnOwner`, `TestFalloutOutlastsASecondSuspension`, `TestMakingALeadAMemberOfflineLeavesNoGapInTheirAccess`, `TestALeadIsAskedAboutThoseWhomARemovedLeadHadJustAdded`, `TestALeadWhomTheOtherOwnersReplaceLosesTheTeamsSpaces`, `TestAMemberWhoWasListedAgainLeadsTheirOwnTeam`.
- **Cost.** A replaced only lead whose devices are off keeps a space until one of its admins is online. If the team has changed all its hosts since it was let in, that admin has to remove her by hand.
