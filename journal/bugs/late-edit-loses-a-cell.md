# A late edit took a cell out of a redacted row

**Found by** a tester, which was a model.

**How it showed.** Redact gave `|[...]|[...]|10|90|` for a name in two cells. A colleague's offline edit of another paragraph made that `|[...]|10|90|`, so the values changed columns.

**Cause.** The colleague's device works out from the blanks what was redacted, and blanks that in its own saves. It read the phrase as `Ilse|Marrow`, and the marks of a phrase go with its words.

**Fix.** What the redaction left between two blanks is not taken for a mark of the phrase.

**Test.** `TestWhatARedactionLeftBetweenItsBlanksStaysWhenItIsRepeated`.

**Cost.** None.
