# A public copy was withdrawn on a verdict that had never been true

- **Found by** `TestAPublicCopyGoesWithAnOriginalThatEndsInAnotherSpace`, once. Its log was not kept, and 240 more runs passed.
- **Traced** by making the background job sleep at random as it took the node's lock. Once in 120 runs it then withdrew the copy of a listed original. The test had looked just before, and passed.
- **Cause.** The job read a link, the link was replaced and the document moved, and the job then read the trail. It also checked that the device was up to date only after it had judged.
- **Fix.** It judges the copy again after that check, and acts only if the two verdicts agree.
- **Test.** `TestACopyIsNotWithdrawnOnAVerdictThatNoLongerHolds`.
