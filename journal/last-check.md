# One check of every merge

The merge had a rule for each example in which a cut name had come back, and each rule compared three texts. A base does not show a word that one side added and then cut.

Now `merge.Cuts` records what each edit took out, and `takeContent` in package settle checks every result against the cuts in both sides' histories. Joins, accepted edits, moves and replacements all merge through it.

| Option | Result |
|---|---|
| Count only words that are written like names | Misses `robinquill` |
| Count every word | "The" or "him" makes short texts clash |
| Leave out a list of 480 English words | Used at first. It missed a source called "hope" or "Baker", and did nothing for other languages |
| Leave out any word that another replaces one for one | Misses `robinquill` when it becomes "someone" |
| Leave out words of up to four small letters, unless several words took their place | Chosen. See below |
| Only words that are gone everywhere | Misses a name that is cut as the source and stays as the port's director. So a word also counts with its two neighbours |
| Count what a join lacks as cut | A wording that only lost a clash could never be chosen again |
| Count each save of typing as it is | "car" on the way to "care" is a cut. So a word that only gains letters is none |

It costs one reading of each version on a branch. The results are kept in memory as hashes.

## Which words may be names

No rule is exact. "It left" becoming "It hit" and "ask kim" becoming "ask him" are the same edit to anything that does not know the language. In every language the words that everyone uses are short, and a name has a capital if its script has any. The rule goes by that, and in doubt there is a clash, which loses nothing.

These are the clashes in 2,000 merges of Newton's *Opticks* and of the GPL, from `experiments/cutnames`:

| Rule | 1 word cut, 3 added | 3 cut, 20 added | 20 cut, 47 added |
|---|---|---|---|
| The English list | 2, 1 | 16, 30 | 273, 273 |
| No list | 2, 3 | 26, 36 | 364, 345 |

So English clashes about a third more often. A name of up to four small letters is still missed at a new place, if it was only deleted or one word replaced it.

## Interim texts

If each of a document's concurrent versions has words that another took out, every device works out their join for itself until a writer's device has written it.
`get`, exports, copies and search give that text. So do `ls`, synced folders and the editor on a device that may not write.
On a writer's device `get` first waits up to 9 s for the join. If the device is not in sync, `get` makes the join, so that a later `put` builds on what was read.
It has an ID of its own, which only `get --version` and a write's `base` take, and which `log` does not list. A member without history cannot work it out from a base that is closed to them.
