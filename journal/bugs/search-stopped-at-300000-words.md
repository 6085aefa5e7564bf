# Search stopped at a file's 300,000th different word (V11)

**Found by** a tester, who is a model. A long list of account numbers was searched only in part, and counted as too large.

**Cause.** A cap, meant to bound the memory for indexing. But a file gives at most 8 MiB of words, which bounds that too.

**Fix.** The cap is gone.

**Test.** `TestSearchFindsTheLastOfAMillionDifferentWords`.

**Cost.** Taking in 8 MiB in which no word comes twice holds 161 MB and takes 1.7 s, where the cap made that 36 MB and 0.2 s. Each was run once. Other files cost what they did. A file that was cut short is still counted so until it is read again.
