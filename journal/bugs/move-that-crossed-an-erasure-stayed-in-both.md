# A move that crossed an erasure left the story in both places

**Found by** a tester (a model) (R7).

**How it showed.** With a synced folder at the new place, both stayed listed and nothing waited for review, so a later redaction missed one.

**Cause.** The move's first version is tidied away, and the mover's edit wins over that. Once a device had written on both, `wasReviewed` took that version for a person's bringing the copy back.

**Fix.** Only a version that follows a final deletion, or a restore, is a review.

**Test.** `TestOnlyAPersonsDecisionSparesASecondCopyItsReview`.

**Cost.** None.
