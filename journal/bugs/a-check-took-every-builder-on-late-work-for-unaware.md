# A check took everyone who builds on late work for unaware

**Found by** fault schedule 2658 with previews. The fault was in the check, and the product is unchanged.

**How it showed.** One colleague renamed a late edit, and another wrote on the version before it. Both knew of the removal. The rename waited for review, and the document showed the new text. The check reported that it showed "the text from before".

**Cause.** Such a document has a text once a writer who knew of the removal has gone on with it. The check asked whether that writer knew more than the author of the waiting version. That was the same question while only those who had not heard could build on late work without approving it. Now those who have heard can too.

**Fix.** If the waiting version cites the removal of every author of the late work under it, a head that cites them too is enough. All other cases are judged as before.

**Test.** `TestAnEditOnSetAsideWorkLeavesNoTextUnlessAWriterWhoKnewHasGoneOn` in `sim`.
