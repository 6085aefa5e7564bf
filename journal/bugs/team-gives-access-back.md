# A team let back in someone whom an admin had put out

- **Found by** model testers of members and teams (T4, T6, T7, T19).
- **How it showed.** A lead's device readmitted a replaced owner. Letting a team in again, a lead's own grant and `team add` undid a removal or a lowering. "Grant it again" readmitted someone who had left the team. Lowered terms outlasted the place in the team.
- **Cause.** Only removes made since the team's newest grant barred a place, and only for the lead's device. A dead grant says nothing of its place.
- **Fix.** `authority/putout.go` decides for every route: [the design](../members.md#what-a-team-may-give-back). Granting again first asks the team, or its hosts, which places have ended. Lowered terms keep the team's mark.
- **Test.** `TestNothingThatComesByATeamUndoesWhatWasTakenByName`, `TestLoweredTermsEndWithThePlaceInTheTeam`, `TestGrantingAgainLeavesOutWhoeverHasLeftTheTeam`, `TestRandomChangesOfATeamGiveNobodyAccessBack`.
- **Cost.** Someone who was once removed by name needs a grant by name before a team brings them in. A space's members can read which peers host a team that it has let in.
