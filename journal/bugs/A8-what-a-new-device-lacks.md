# A8: a new device did not say what it lacks

- **Found by** a model tester of the web app, and one of a day at the desk.
- **How it showed.** Follows reached neither a linked nor a recovered device, recovery listed deleted spaces, and `source list` said "No sources".
- **Cause.** Follows and invitations are each device's own. The list of spaces was not checked for deletions.
- **Fix.** `recover`, `device link`, the web app and the manual name what does not come along, and `source list` says where the others are. Deleted spaces are not listed.
- **Test.** `TestARecoveryListsNoDeletedSpace`, `TestADeviceIsLinkedAndALostOneIsRecoveredAndRetired`.
- **Follows.** They were only named at first, and are now in the person's list: `TestFollowingAndUnfollowingReachAPersonsOtherDevices`.
- **Cost.** They may take half of the list's 1 MiB, and each of the person's devices dials their hosts. So a device behind a proxy lists none. A follow shows on another device only once a host has served it there.
