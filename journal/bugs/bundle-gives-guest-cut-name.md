# A bundle gave a guest a name that had been cut

**Found by** a model tester. With the hosts away under a long lease, an admin cut a name, and then made a bundle for the guest.

**Cause.** Only a device that is in sync brings a guest's copy into step, and the export looked only at the guest's scope.

**Fix.** The export brings each of his copies into step if it can, and refuses if one still differs from its original. Passing the text on offline could undo a colleague's cut.

**Tests.** `TestABundleGivesAGuestNothingThatTheTeamHasChangedSince`.
