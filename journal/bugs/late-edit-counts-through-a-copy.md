# A late edit counted through a copy, a move, or an edit just before its verdict

- **Found by** model testers.
- **How it showed.** A colleague who had a removed writer's late words copied the story, moved it offline, or saved it between hearing of the removal and the verdict. The words were then current, and in no list for review.
- **Cause.** Any version that cited the removal approved all before it, though its author had decided nothing. The end of an offline move is such a version. A copy is a new document, which no verdict reaches.
- **Fix.** A version names the removed writers whose work it only builds on (`replicate/reserves.go`). Only a review leaves a name out. One routine takes late work out of a copy or a moved document, and where it cannot, leaves the text for review (`settle/latecopies.go`). Nothing goes to new readers while a verdict is due.
  A late edit that nobody had saved has no verdict, so a rename of it still counted (schedule 819 with erasures). The version now says that its author had the edit set aside, and a host then calls that late. Erasing such a rename vouched for the edit (1171), and no longer does.
- **Options that lost.** Citing older records would also choose an older key, which the removed writer has. A flag in place of the names would undo the acceptance of another writer's edit. Refusing writes until the verdict would stop a device that goes offline just then.
- **Tests.** `TestAnEditJustAfterHearingOfARemovalLeavesTheVerdictToTheHosts`, `TestLateWorkDoesNotCountThroughAnOfflineCopyOrMove`, and the two in `internal/peer/unawares_test.go` that end in `ApprovesNothing`.
- **Cost.** Items have a new optional field, which 0.6.0 cannot read. A write in a scope that has lost a writer looks through its document's versions in memory. Every `cp` is noted on its device for 90 days.
- **What is left.** Text that a person downloads and sends again, pastes, or copies with another program in a synced folder has no tie to its original, and counts as theirs. A copy is mended only by its maker's device. A moved document shows a disputed text until that is declined.
