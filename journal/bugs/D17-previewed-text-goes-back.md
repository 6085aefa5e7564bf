# A newcomer's text went back to an old draft

**Found by** the journal, and the model tester "known".

**How it showed.** Having read draft 6000 ahead of the history, a newcomer was given draft 108 or 3106.

**Cause.** A host that was catching up could replace another's preview. With the previewed head erased and no host in reach, the index spoke for the document.

**Fix.** Only a current host replaces another's preview. A document whose previewed head is erased cannot be read until more has come.

**Test.** `TestAnErasedHeadOfAPreviewUncoversNoOldText`.

**After a restart** in that state, offline, the index at first still spoke. The erased head's stored copy now gives way to an empty one, which says only that the index is behind. A damaged copy counts as empty.

**Cost.** Such a document cannot be read until a host is in reach.
