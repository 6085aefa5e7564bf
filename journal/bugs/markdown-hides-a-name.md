# Markdown was published with a hidden name

**Found by** a model, by reading. A name in hidden HTML, or in a link or footnote that nothing uses, raised no question.

**Cause.** Only comments were looked for.

**Fix.** The text is rendered. A word counts as shown only inside plain tags with plain attributes, and any other word that the text lacks is asked about.

**Tests.** `TestANameIsAskedAboutWhereverAFileHidesIt`.
