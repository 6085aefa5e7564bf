# A writer's erasure destroyed a guest's saved edit

- **Found by** a model tester, once. It then repeated on the real program.
- **How it showed.** No admin was online. A guest's edit was replicated, and the story's only author erased it. When an admin returned, her device erased the guest's copy with the edit. Erasing the only version by `--version` did the same.
- **Cause.** The copy was erased whole as soon as nothing was left of the original. But a writer has no right to erase someone else's work, and `--version` names no more than it says.
- **Fix.** Only an admin's erasure of the whole document covers edits that had yet to reach it. After any other, her device first gives the team those edits as conflict copies, and waits until they are saved. If the document had moved to where she cannot write, or where new people read, the copy stays and `erasures` names it.
  Refusing the writer was the other option. He cannot see the copy, so he would have lost the right to erase any story that has a writing guest.
- **Tests.** `TestAWritersErasureLeavesTheTeamAGuestsEditThatNoAdminHadTakenIn` and `TestAnErasureLeavesNoConflictCopyOfWhatItCovers`. The copy that stays has no test.
- **Cost.** The conflict copy has whatever the guest's edit had of the erased text, and the writer is told so beforehand. The copy of a writing guest is erased only once an admin's device is in sync. The share still ends at once.
- **The fix's own tester,** a model, found that a guest's mere rename was kept too, which brought the erased text back. A version that has only the bytes of one that the team had is no edit (`TestAnErasureLeavesNoConflictCopyOfWhatItCovers`).
