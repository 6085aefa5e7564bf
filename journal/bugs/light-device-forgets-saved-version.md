# A light device forgot a saved version, and published the one before

**Found by** a tester, a model, on the real programs.

**How it showed.** A host lost its store while a version's author was away. A device that had only listed that version dropped it 20 s later, gave the text from before a cut as current, and published it. A new document vanished from its list.

**Cause.** `forgetMissing` took a current host's lack of a listed item to mean that it was gone for good.

**Fix.** A device forgets such items only once a later version has taken their place.

**Test.** `TestADeviceKeepsToAListedWriteThatWasLostUntilItTurnsUp`.

**Cost.** If the version never returns, the document stays unreadable on that device until it is replaced or deleted.
