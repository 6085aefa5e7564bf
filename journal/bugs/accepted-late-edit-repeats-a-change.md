# Accepting a late edit made a colleague's change twice

- **Found by** a model, with seed 810802 of `churn_check.py`, in the fix for [late edits under a colleague's](late-edit-counts-under-a-colleagues.md). No release had it.
- **How it showed.** Words were doubled, or a sentence that the colleague had since cut came back in a conflict copy.
- **Cause.** Once the late edit counted, so did the colleague's first version. Nothing told the merge that its change had been made again on the other side.
- **Fix.** In a document with a late or disputed version, a merge works out which versions repeat which. It takes a repeat for an ancestor of its original (`joiner.withRepeats`).
- **Test.** `TestAcceptingALateEditDoesNotMakeAColleaguesChangeTwice`.
