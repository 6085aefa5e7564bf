# A8: a new device did not say what it lacks

- **Found by** a model tester of the web app, and one of a day at the desk.
- **How it showed.** Follows reached neither a linked nor a recovered device, recovery listed deleted spaces, and `source list` said "No sources".
- **Cause.** Follows and invitations are each device's own. The list of spaces was not checked for deletions.
- **Fix.** `recover`, `device link`, the web app and the manual name what does not come along, and `source list` says where the others are. Deleted spaces are not listed.
- **Test.** `TestARecoveryListsNoDeletedSpace`, `TestADeviceIsLinkedAndALostOneIsRecoveredAndRetired`.
- **Cost.** Follows are named, not brought.
- **What is left.** `e2e/known/follows_stay_behind.py`. Bringing them was not tried. They would share the person's list, whose 1 MiB recovery needs for spaces, and would make each device dial hosts that its user had only followed from another.
