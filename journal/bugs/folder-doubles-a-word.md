# A synced folder doubled two sentences

**Found by** a tester, a model, with `e2e/drivers/churn_check.py 810802`.

**Cause.** A writer had built two saves on a colleague's late edits, and his device wrote them again on a version without those. The colleague was then let in again, and her folder saved on top of the first two. Both branches now added the same sentences, and the merge kept both.

**Fix.** It went with the first way of [making such work again](late-edit-counts-under-a-colleagues.md), which was undone.

**Tests.** That seed doubled words in four runs of four with that code, and in none of four without it. Two of those had the present way.
