# An import or a spare link undid a removal

- **Found by** model testers of members and teams (T1, T25), and of the core.
- **How it showed.** A second import gave a removed person a link that put him back in his team. A spare link worked after `offboard`, under a new identity or for another space. A used link worked again after a restore. An accepted link could not be withdrawn while its grant waited for the hosts.
- **Cause.** An invitation took every removal before it for seen, though nobody had been shown one. Nothing but the inviter's file said that a member's link was used, and offboarding leaves no record in a space that never knew the person.
- **Fix.** A member's link undoes no removal from a team. An import makes no link for a name that is listed or invited. A listing has the mark of the link that it spends, and a link fails if a member of its name has been suspended or taken out of its team since. `offboard` notes the person in the user's own list, which bars that user's earlier links. A link can be withdrawn until its grant is signed.
- **Test.** `TestImportingAgainMakesNoSecondLink`, `TestASpareOrUsedLinkListsNobody`, `TestOffboardingBarsTheLinksThatAPersonStillHolds`, `TestAnAcceptedLinkCanBeWithdrawnUntilItsGrantIsSigned`.
- **Cost.** A keeper's home keeps the secrets of members' links. Each acceptance makes one more search of the list. A namesake of a listed member is added with `members add`. A colleague's link is not barred by your `offboard --only-mine`.
