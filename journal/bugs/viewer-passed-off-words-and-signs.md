# Views passed off others' words, and dropped a minus (V1)

**Found by** a tester, who is a model. A mail's quotation and a Word comment read as the author's own words, and -12.5 was shown as "12.50 €".

**Cause.** Neither `blockquote` nor a part of comments had a sign. Any hyphen in a format's negative section passed for a minus, even that of `[$€-407]`.

**Fix.** Quotations are bracketed, and so are comments in Word, PowerPoint and RTF, with the author where the element names one. A format is kept only if its negative section writes more signs than its positive one. An OpenDocument cell that shows a negative value with no sign gives the value.

**Tests.** `TestOthersWordsAreNotShownAsTheAuthors` and `TestADebtIsNotShownAsACredit`. **Cost.** A `blockquote` that only indents is called a quotation too.
