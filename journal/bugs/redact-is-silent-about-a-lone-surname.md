# Redact is silent about a surname in a comment or an earlier version

A tester (a model) redacted "Zofia Nowak". It was confirmed with no word about the comment "Has Nowak agreed to be named?".

Similar words were sought only in the current text, and in comments that had the whole name. They are now sought in all that stays: every comment and suggestion, and every version that is not erased.
The first reading of the history notes which versions have a similar word that is new, and only those are opened again.

Test: `TestWhatStaysOfANameIsOfferedWhereverItIs`.
