# An erased story's public name stayed after `publish --replace`

**Found by** a model, by reading, and confirmed by the test.

**Cause.** A withdrawal has the copy's name. Those were erased only while the copy was down and no other document had it.

**Fix.** An admin's device also erases the superseded withdrawals up to the end of an erased story's run.

**Tests.** `TestErasingAStoryTakesItsNameFromALinkThatAnotherHasTakenOver`.
