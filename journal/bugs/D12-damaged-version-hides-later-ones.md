# A version that was damaged everywhere hid the later ones

**Found by** the journal, and the model tester "known".

**How it showed.** A newcomer was given version 1 of 3 as current. With the whole entry gone from the logs, `verify` said "0 damaged".

**Cause.** An item is stored only after its parents, and nothing said that a later one had been turned away.

**Fix.** A writer whose damaged copy has not been replaced after 20 s signs an order that links past it. Until then `get` refuses where a later version is known. `verify` counts lost entries that stored items need.

If the whole entry is gone, its parents are unknown. A writer that has stayed current for 20 s then links past it to the latest supported versions that its store had before the first stranded one.
The true parents are among those or their ancestors. If two writers' orders differ, all their parents count, so peers agree. If the lost version turns up, its own parents take over.

Later versions that bring no content, such as a rename, stay stranded. The fix's tester, a model, showed that one became current for everyone and could not be read (`TestARenameOfALostVersionHidesNoWholeOne`).

**Options that lost.** With no parents, the old text has the longer history and stays current. Making the lost version a sibling of the old text gives a merge a false base, which can bring back a cut name.

**Tests.** `TestAVersionThatIsDamagedEverywhereHidesNoLaterOne`, `TestAnEntryThatIsLostFromItsOnlyDiskHidesNoLaterVersion`, `TestWorkThatBuildsOnALostEntryIsSavedAndHidesNoColleaguesEdit`, `TestWritersWhoLinkPastALostEntryDifferentlyAgree`.

**Cost.** It needs a writer's device that has the damaged item, or a later one. An edit that crossed the lost version, came before the next one and was never merged, became history.
An order now says that its parents are guessed, and a writer's device makes a conflict copy of each one by another device whose last change the next version lacks (`TestAnEditThatCrossedALostEntryIsNotPassedOver`). If the lost version had undone that change on purpose, the copy is one too many.

**Hosts that stopped serving.** When every host and every admin has lost an entry, none can know that it was no removal. They wait for `host release`, as hosts that were restored together do.
With that command a newcomer gets the current text on real processes. The hosts' `verify` had found nothing because the script also destroyed the later version there.
