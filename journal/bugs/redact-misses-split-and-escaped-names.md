# Redact misses a name that is split or escaped

A tester (a model) found that `OBrien` left "O'Brien", `91234567` left "912 34 567", and `Müller` left `M&uuml;ller` and `M\u00fcller`. A link kept `Jan%20Berg`. Nothing warned.

`phrases` let a text join the words that were typed, but never split one, and read no escapes.
A word may now be split by a dash or an apostrophe before a capital, and a number of seven digits or more by a space or a dash. A text that has escapes is read twice, as it is and with those spelt out.

Any gap at all was rejected: `Shell` would blank "she'll", and `Annemarie` two people's names. A first version allowed a stop or a dash anywhere, and a second tester saw badge 14250 blank the sum 142.50. So "o'brien" in lower case is found only if the apostrophe is typed.

Test: `TestWordsAreFoundAsPeopleWriteThem`.
