# An offline edit of a redacted and deleted story kept the name

**Found by** a tester, who is a model. An admin redacted a name and deleted the story. A colleague came back with an edit that had the name, and any reader could open that in the history.

**Cause.** A returning device makes its unsent saves again on the present text. With no present text it sent them as they were.

**Fix.** They are written again without the redacted words, by the function that does so for a story that has moved. They still wait for review, and the story stays deleted.

**Test.** `TestAnOfflineEditOfADeletedStoryLosesTheRedactedName` plays both orders, and a deletion alone, which changes no word.

**Cost.** None for other work. Saves that are followed by the colleague's own deletion still go as they are.
