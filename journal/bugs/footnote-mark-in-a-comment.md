# A footnote whose mark is not shown was published unasked

**Found by** a tester, a model, from reading the code. A Markdown story had `[^1]` only inside a comment. The footnote was not shown, and publishing asked nothing.

**Cause.** Any `[^1]` in the source counted as a use: in a comment, in code, in HTML, after a backslash, or in the footnote itself.

**Fix.** goldmark parses the story without its comments. A footnote counts as shown only if it has one definition, and the story's marks lead to it, directly or through other footnotes.

**Test.** `TestANameIsAskedAboutWhereverAFileHidesIt`.
