# The viewer split numbers, and hid where links lead

**Found by** testers, who are models. A CSV file of one column showed 9,00 as two cells. HTML mail showed a link's words without its address.

**Cause.** The comma won as the only separator that gave any columns. Attributes were never shown.

**Fix.** A file whose commas may all be those of one number in each row is shown as text, since `1,2` can mean either. A link's address follows its words, unless they are the same.

**Tests.** `TestATableHasTheCellsThatWereWritten` and `TestATextIsShownWithWhatChangesItsMeaning`.
