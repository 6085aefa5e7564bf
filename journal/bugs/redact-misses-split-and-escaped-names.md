# Redact misses a name that is split or escaped

A tester (a model) found that `OBrien` left "O'Brien", `91234567` left "912 34 567", and `Müller` left `M&uuml;ller` and `M\u00fcller`. A link kept `Jan%20Berg`. Nothing warned.

`phrases` let a text join the words that were typed, but never split one, and read no escapes.
A phrase of five bytes or more may now be split by a stop, a dash or an apostrophe, and a number by a space. A text that has escapes is read twice, as it is and with those spelt out.

Any gap at all was rejected: `Shell` would blank "she'll", and `Annemarie` two people's names. So "o'brien" in lower case is found only if the apostrophe is typed.

Test: `TestWordsAreFoundAsPeopleWriteThem`.
