# A guest was sent a draft from before her share

- **Found by** a model tester of the clients.
- **How it showed.** Erasing the shared version, restoring an old one, or a colleague's offline rename made an earlier draft current, and the guest had it within seconds.
- **Cause.** Whatever was current was passed on.
- **Fix.** A version is held for consent if it repeats one from before the share, or was written with no knowledge of the share and not on the shared version. The fix's own tester, a model, got such a draft out through a folder's join, through the merge of a guest's edit, and through an admin without history. So a version that a device made by itself is judged by its sources, and a restored one is always held if the copy never had it. If the copy's text has to be erased meanwhile, the copy shows as deleted.
- **Second fix.** Another model tester got a draft out through a folder that was scanned after a start, and through one keystroke on a held text. Both had the share's record, and that was taken for knowing the shared text. Every version is now judged by its parents, back to one that the copy has had.
- **Third fix.** A third model tester found two more ways. A restored draft was merged with a guest's edit, and the next edit released it: any merge with one harmless side was trusted to have the cut. It has that only if the two sides' base is itself an earlier draft, and the other side restored nothing since. And once the shared version was erased, any version after a gap was taken to follow it. Now only one that names it as a parent is.
- **Test.** `TestAnErasureAmongTheEditsOfAHeldDraftDoesNotReleaseIt`, `TestAMergeDoesNotReleaseADraftThatWasRestoredApart`, `TestAnOldDraftThatIsEditedAfterTheShareIsHeld`, `TestADraftFromBeforeTheShareReachesItsGuestOnlyWithConsent`, `TestWorkOnADraftFromBeforeTheShareIsNotPassedOn`, `TestAGuestsEditDoesNotReleaseADraftThatIsHeld`.
- **Cost.** Such a version needs one more `share`. So do all later edits of it, unless it has been merged with the shared text without a conflict. So does a text that the guest has yet to get, if every version from the shared one up to it has been erased or thinned.
- **Fourth fix.** If the restored version was erased, nothing showed that its child came from it, and the next edit was sent. A version that the guest lacks is now held if an erased one lies before it, other than the shared one (`TestErasingARestoredDraftDoesNotReleaseItsEdits`). So an erased slip whose correction no admin had yet passed on needs one more `share`.
