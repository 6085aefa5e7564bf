# A surplus cell or a title was published unasked

**Found by** testers, who are models. Markdown had a name in a cell beyond its table's last column, or in the `title` of a span.

**Cause.** The check parsed no tables, and took any title for shown.

**Fix.** Both are hidden text, unless the story shows the same words.

**Tests.** `TestANameIsAskedAboutWhereverAFileHidesIt`.
