# Accepting a late edit made a colleague's change twice

- **Found by** a model, with seed 810802 of `churn_check.py`, in the fix for [late edits under a colleague's](late-edit-counts-under-a-colleagues.md). No release had it.
- **How it showed.** Words were doubled, or a sentence that the colleague had since cut came back in a conflict copy. A model tester then showed it current again, if the version that repeated it had been erased.
- **Cause.** Once the late edit counted, so did the colleague's first version. Nothing told the merge that its change had been made again on the other side.
- **Fix.** In a document with a late or disputed version, a merge works out which versions repeat which. It takes a repeat for an ancestor of its original (`joiner.withRepeats`).
  An acceptance follows such originals itself, so they never become heads. If an erasure since the removal hides whether one was repeated, it waits for a review of its own.
- **Test.** `TestAcceptingALateEditDoesNotMakeAColleaguesChangeTwice` and `TestAcceptingALateEditBringsBackNoChangeThatWasMadeAgainAndErased`.
