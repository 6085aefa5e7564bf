# A bundle reported success, and did not give the current texts

**Found by** testers, which are models, on the real programs.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A device that was catching up made one with old texts | A preview is not among the items | The export refuses, as it does for any version that it knows of and cannot send | `TestNoBundleIsMadeFromAPreview` |
| It locked its reader out | Only hosts keep the keys that others have sealed to him | The maker seals them too | `TestABundleHasTheKeyThatAnotherDeviceMade` |
| It stopped at version 41 of 60 | The erasure that links them came last, and the parking overflowed | Items go in the order of a catch-up | `TestABundleHasAllThatFollowsAnErasedVersion` |
| Someone who was let in again got only old text | It had no stub for a key that is withheld | It has those that a connection would send, or the export refuses | `TestABundleForSomeoneWhoWasLetInAgain` |
| It was not flushed to the stick | No fsync | The file and its directory are synced | None |

The common cause is that a connection mends such gaps in a second round, and a file has none.
