# A hand-over left out notes and erasures

**Found by** a model tester.

**How it showed.** A dismissed host deleted the only copy of a group's name.

**Cause.** It handed over documents, keys and vouches only.

**Fix.** It hands over every item but thinnings and their reports.

**Test.** `TestAHostThatReturnsAfterManyReplacementsHandsOverItsLastCopy` and `TestADismissedHostHandsOverAnErasureThatOnlyItHas`.

**Cost.** One more ID to confirm for each note and erasure.
