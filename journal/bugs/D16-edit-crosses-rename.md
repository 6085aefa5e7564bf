# An offline edit did not follow a rename

**Found by** the model tester "clients".

**How it showed.** Either the rename or the edit dropped from view.

**Cause.** Only typed versions were joined unasked.

**Fix.** Heads with different paths are joined too, if they merge with no conflict.

**Test.** `TestAnEditFollowsARenameThatItCrossed`.

**Cost.** One more version for each such crossing.
