# Accepting a move deletes the story

**Found by** a model tester.

**How it showed.** A move that was built on a late edit was listed for review. Accepting it deleted the story at its new place.

**Cause.** The move had been made again without the late edit, and its first end was carried along as a deletion.

**Fix.** Accepting a move that is in force already only ends its review.

**Test.** `TestAcceptingAMoveOfLateWorkLeavesTheStoryWhereItWent`.
