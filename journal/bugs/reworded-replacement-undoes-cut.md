# A file that was saved under a new name and then reworded undid a cut

- **Found by** a model tester.
- **Cause.** A replacement that had a cut name waited for review only if its latest version was still like the old text.
- **Fix.** Its first version counts too.
- **Test.** `TestARenamedReplacementWaitsForReviewThoughItWasRewordedSince`.
