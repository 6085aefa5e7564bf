# One check of every merge

The merge had a rule for each example in which a cut name had come back, and each rule compared three texts. A base does not show a word that one side added and then cut.

Now `merge.Cuts` records what each edit took out, and `takeContent` in package settle checks every result against the cuts in both sides' histories. Joins, accepted edits, moves and replacements all merge through it.

| Option | Result |
|---|---|
| Count only words that are written like names | Misses `robinquill` |
| Count every word | "The" or "him" makes short texts clash. So about 130 common English words are left out. "Said" and "big" then still made plain rewordings clash, so 350 everyday words count only between the same neighbours, or with a capital. Other languages clash more often, which is the safe side |
| Only words that are gone everywhere | Misses a name that is cut as the source and stays as the port's director. So a word also counts with its two neighbours |
| Count what a join lacks as cut | A wording that only lost a clash could never be chosen again |
| Count each save of typing as it is | "car" on the way to "care" is a cut. So a word that only grows is none |

It costs one reading of each version on a branch. The results are kept in memory as hashes.
