# Offboarding and leaving a team exited 0 while the person read on

- **Found by** model testers of members and teams (T8, T9, T10, T13, T16, T17, T23, T24, T27, T31).
- **How it showed.** The person stayed in a closed group, in a space that this lead had declined, behind a device with an older lease, on an expelled or restored host, or in the spaces of a deleted team. A cut-off host suspended from an old copy. `sees` was sure on a device that lacked spaces, and `offboard` picked one of two namesakes.
- **Cause.** Each command had its own idea of done, and took what it did not hold for nothing. A community peer kept the list only in its store.
- **Fix.** `team remove` asks for the remaining routes as `revoke` does, and leads note in the team's space which spaces they are in. The word of a lead who has left stands until the team is out of that space. A new device knows that no other has sealed its list to it yet. A host reports a lost space and an unheard device as unconfirmed, and speaks or signs only when it is current. An owner's device brings in a suspension that the hosts have not. The list lies beside the roster, which a backup has. Deleting a team waits until it is out.
- **Test.** `TestTakingSomeoneOutOfATeamSaysWhatIsLeft`, `TestASuspensionIsPendingWhileADeviceMayServeByOlderTerms`, `TestTheListOutlastsTheOnlyPeersStoreAndALostSpaceIsNotConfirmed`, `TestAHostThatIsCutOffSuspendsNobodyFromItsOldCopy`, `TestDeletingATeamNamesItsSpacesAndReturnsOnceItIsOut`, `TestASpaceWhoseLastLeadHasLeftKeepsARemovalPendingUntilTheTeamIsOut`, `TestADeviceThatWasJustLinkedIsNotSureOfTheSpacesUntilItIsTold`, `TestARestoredHostVouchesForNoLead`, `TestANameThatFitsTwoMembersOffboardsNeither`.
- **Cost.** One note for each lead and space. A host that has lost a space keeps suspensions pending until it is back or dropped. With an expelled only host, `offboard` still exits 0, and the person reads on until an owner is online.
