# A withdrawal left a publication waiting

**Found by** a model tester. Offline, an admin withdrew a story, published it and withdrew it again. It went up when she was back.

**Cause.** A withdrawal ended a waiting publication only if the story had no copy, or one that was up.

**Fix.** Every withdrawal begins by ending what waits, by either name of the story.

**Tests.** `TestAWithdrawalEndsAPublicationThatWaits`.
