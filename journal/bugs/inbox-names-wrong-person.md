# The inbox named the wrong person, and missed news

**Found by** testers, all models. It said that someone who only edited a story had deleted it, lost a mention when the story moved, missed work that came after 35 days offline, and said that a colleague had replied when the reader had.

**Cause.** Each entry took "deleted" from the document's current version, and threads on a deleted one were dropped. The window went by the author's date. A thread's kind came from the whole thread, and its author from the last unread turn.

**Fix.** An entry says what its own version or turn did, and only versions that count are listed. The window runs from when the version reached the device, which the store already notes. What was written before the device got the space keeps its own date, so a newcomer is not shown years of history.

**Tests.** `TestTheInboxSaysOfEachPersonOnlyWhatTheyDid`, `TestAMentionOutlastsAMove`, `TestWorkThatWasLongOnItsWayIsNews`.
