# Search missed parts of files, and forms of letters

**Found by** testers, who are models. It missed pasted scans, clipped files, links' addresses, numbers' values, struck names, DOS names, parts of RTF files, and Arabic, Hindi and Thai in PDFs. Excel's long numbers had an exponent. `folder:` needed its accents. The new corpus also showed a comment's date joined to its first word in OpenDocument files.

**Cause.** Each reader took the parts that it knew, and said nothing of the rest. Filters folded letters in a way of their own.

**Fix.** [Every part is read or counted](../wholly-read.md). RTF follows its default and East Asian fonts. Words and filters share one folding, which also covers Arabic forms, half-width kana and every script's digits.

**Tests.** The three `TestEveryPartOf...` tests, `TestANumberIsFoundByItsValueAndShownWithAllItsDigits`, `TestAMisspeltPageIsKnownAndRespelt`, `TestEveryFormOfALetterIsTheSame`, `TestAFilterNeedsNoAccents`, `TestPlantedWordsAgainstLibreOffice` and `TestPlantedWordsAgainstChromium`.
