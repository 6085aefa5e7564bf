# A late edit stayed disputed because its judges were slow

- **Found by** runs under faults, twice, and then by reading. Two further runs of `mixed.py` showed no dispute, so it is not certain that those two had this cause. [A restart of the hosts](restart-disputes-a-late-edit.md) was another.
- **How it showed.** An edit from 20 s after a confirmed removal left its document with no text, though the hosts had found it late.
- **Cause.** The colleague who had shown it reached a host that could not judge. After 20 s he signed a dispute, and any dispute outweighed every "late".
- **Fix.** Such a dispute is marked (`item.Unheard`). It ends when a judge finds that same device's word late. If its signer had no word to give, as a remover who lacked the version, any judge's finding ends it.
- **Option that lost.** Ending it on any finding. Its signer may have saved the version in time and then been lost, and the story would go back to an older text on someone else's late receipt.
- **What went wrong on the way.** A bundle's dispute had the same mark at first, and that one sets a colleague's work aside on its signer's device. A writer who had left and come back then differed from everyone else (schedule 7430117 with previews from slow hosts). The two now have a mark each.
- **Test.** `TestALateEditIsNotLeftDisputedBecauseItsJudgesWereSlow`.
- **What is left.** A receipt that has no date, or is too close to the vote, still makes a dispute. Without hosts nothing finds a shown edit late.
