# `rm` left a document with over 256 concurrent versions

**Found by** the model tester "review".

**How it showed.** `rm` said "saved", and the document stayed.

**Cause.** One version names at most 256 parents, and the rest were dropped silently.

**Fix.** A deletion or a restoring is repeated until it follows every head.

**Test.** `TestADeletionFollowsMoreHeadsThanOneVersionCanName`.

**Cost.** None.
