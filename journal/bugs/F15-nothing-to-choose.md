# F15: a conflict copy had nothing to choose

**Found by** a model tester (browser).

**How it showed.** Two people each only added a last paragraph while apart. Both were kept, and a conflict copy was made as well.

**Cause.** Two insertions at one place are a conflict, whatever the partial merge then keeps.

**Fix.** If the losing text was typed, both only added paragraphs, and the result has them all, there is no copy (`merge.OnlyAdded`).

**Test.** `TestParagraphsThatBothOnlyAddedNeedNoCopy`.

**Cost.** None. Two saves of a file in synced folders that add at one place still make a copy.
