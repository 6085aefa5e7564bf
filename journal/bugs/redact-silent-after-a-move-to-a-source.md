# Redact in a source's space said nothing of the story's old place

**Found by** a tester (a model).

**How it showed.** A draft was moved from the paper into a source's space, and redacted there. Redact confirmed and named no other place. The paper's readers still opened the name in the old history.

**Cause.** [The fix for the other direction](redact-silent-on-a-sources-space.md) read only the aliases' deletions, and not the everyday identity's.

**Fix.** Redact reads this device's deletions under each of the person's other identities. Finding them now counts towards the two seconds, since a paper has far more documents than a source. The advice to redact that document by itself is the same.

**Not covered.** A move that another of the person's devices made.

**Test.** `TestRedactNamesWhatAMoveIntoASourcesSpaceLeftBehind`. **Cost.** Up to two seconds more for a redaction in a source's space.
