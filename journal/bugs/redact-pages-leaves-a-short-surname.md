# Redact pages leaves a short or joined surname

A tester (a model) asked for "Wei Li", "Omar al-Bashir", "Anna Kowalska-Nowak" and "Peter hansen". The copy still showed "Mr Li", "Mr Bashir", "Ms Nowak" and "Mr Hansen", and the command exited 0.

`blackout.PartsOf` wanted three letters, split only at spaces, and took any word in lower case for a particle.
It now takes two letters and also splits at dashes. A particle has at most three letters, and is never the last word.

A surname such as He or An now covers that word wherever it stands. A first name of three letters that is typed in lower case beside a capital, as in "jan Novak", still passes for a particle.

Test: `TestThePartsOfANameThatAreSoughtByThemselves`.
