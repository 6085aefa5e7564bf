# An edit that went out as it was kept the name, if the story had been deleted

**Found by** a fixer, who is a model, on rerunning the script of [the unsent edit](offline-edit-of-a-deleted-story-kept-the-name.md). With that fix alone, about one run in four still left the name in the history.

**Cause.** In the failing runs that were traced, the returning device did not hold its edit back, so it could not write it again. Why it did not was not traced. An edit that colleagues have saved on each other's devices is in the same position, and so is one that its author's own deletion follows. The redactor's device clears such edits, but it waited until the story was one text again. A deleted story is never merged.

**Fix.** It does not wait if the story has been deleted. The edit is erased, and waits for review with blanks.

**Tried.** Writing the author's deletion again after the blanked saves mended that one route, but left the name in a story that had moved.

**Tests.** `TestAnEditThatWentOutWithTheNameLosesItThoughTheStoryIsDeleted` fails without it on both routes. `TestAnEditOfADeletedStoryKeepsWhatItPutInTheNamesPlace` shows that an edit without the name is left alone.

**Cost.** One lookup, for a lately redacted story with unmerged late work. Readers can open such an edit until the redactor's device is online, as in a story that has not been deleted.
