# Redact said nothing of what a move left in a source's space

**Found by** a tester (a model).

**How it showed.** Material was moved from a source's space and redacted at the paper. Redact confirmed, and the name stayed in the old place's history.

**Cause.** Nothing may tie two identities, so such a move is a copy and a deletion. No link leads back, and a search finds no deleted document.

**Fix.** Redact reads the documents that this device has deleted in sources' spaces, and names those that have the words (`redacting/sources.go`). It does not change them: the tie is a guess, and two erasures at one moment would link the identities. If that takes over two seconds, it says that more documents may have the words.

**Not covered.** A move that another of the person's devices made.

**Test.** `TestRedactNamesWhatAMoveLeftInASourcesSpace`. **Cost.** Up to two seconds more for a preview and for a yes, for a person who has sources.
