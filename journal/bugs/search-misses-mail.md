# Search missed mail, encoded text and dates

**Found by** testers, who are models. Words in ordinary messages were not found, and the files counted as wholly read.

**Cause.** Mail was known by one pattern over its first 4 KB, and parsed strictly. What failed was searched as plain text or left out, with no gap. A zone's name meant UTC.

**Fix.** A more lenient library cuts messages, and more forms of date are read. What stays undecoded [is counted](../wholly-read.md), in any text.

**Tests.** `TestMailIsReadOrCountedHoweverItWasWrittenAndStored`, `TestEncodedTextIsReadOrCounted` and `TestMailHasItsDateOrIsCounted`.

A second model tester found that the fix had lost big-endian UTF-16, and base64 with spaces. Both are rows of the first test.
