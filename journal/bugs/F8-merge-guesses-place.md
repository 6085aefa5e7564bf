# F8: a merge guessed whose line a change was to, and where a sentence ends

**Found by** a model tester (clients).

**How it showed.** One source's consent landed in another's record. Two changes to a sentence with "Calif." or "Yahoo!" in it were mixed.

**Cause.** The diff placed an ambiguous cut in one of several places, and only that one was checked. A stop before a capital ended a sentence unless a list knew the word.

**Fix.** A change that only repeated lines locate is a conflict if the other side cut, added or replaced something with no untouched unique line between them (`merge/records.go`). A stop after a short name ends a sentence for sure only before a word such as "The" or "She" (`merge/runon.go`), and every sentence of a result must be one that a side wrote under that reading.

A list of abbreviations missed "dep. Prime Minister", as any such list would miss some. So the list is now of whole words (`merge/words.txt`, from SCOWL), and any other word of up to seven letters in lower case is doubted like a name.
So is a listed word of three letters ("man."), and a long one with no usual ending ("internat."). An article that a capital follows may begin a name ("The Guardian"), and proves nothing.
Nor do "She", "Her", "His" and "Our" before a capital. About a hundred words that begin a longer one and seldom end a sentence, such as "invest" and "govern", were taken off the list. A model picked them from the 307 that begin a common longer word.

**Test.** `TestNoMergeGivesOneRecordsChangeToAnother`, `TestEditsToOneSentenceConflict`, `TestAMergeOfProseKeepsWhatEachSideDid`.

**Cost.** More conflict copies: for edits to two neighbouring sentences of which the first ends in a name, and to neighbouring fields of a record of which one repeats. In other languages than English that is so after most short words. Where such a pair clashes in the editor, it is one choice in Compare wordings.

**What is left.** "Smith told the secret. General Lund left" has the same shape as "Smith kept the secret. General Lund left". One must conflict and the other must merge, and only their meaning says which, so no rule keeps both promises.
The rule that needs no guess, to doubt every full stop inside a paragraph, was tried. "The port was sold. Workers struck." then no longer merged. Worse, in the editor a clash took in its whole paragraph, so a sentence that the other side had cut there came back (`TestAMergeOfProseKeepsWhatEachSideDid`, seed 4).
Doubting only a listed word after an article was tried too. "the invest. Editor" then conflicted, but so did "It hit the dock. Police came", which must merge, and "the chief invest. Editor" still mixed.
Each needless conflict has a price beyond the copy: the later save keeps the name, so a cut that would have merged may be left in the copy alone.
