# A pending erasure blocked later edits

- **Found by** a tester, which is a model.
- **How it showed.** With no host or owner in reach, a writer erased a draft that had never left her device. No later edit of that document was saved or delivered.
- **Cause.** Her device hid the draft, and her colleague's could not place its descendants without it.
- **Fix.** Once an item has waited a second for a target of a pending order, that order links versions past its absent targets. It still destroys nothing.
- **Test.** `TestAPendingErasureHoldsUpNoLaterEdit`.
