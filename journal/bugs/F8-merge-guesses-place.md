# F8: a merge guessed whose line a change was to, and where a sentence ends

**Found by** a model tester (clients).

**How it showed.** One source's consent landed in another's record. Two changes to a sentence with "Calif." or "Yahoo!" in it were mixed.

**Cause.** The diff placed an ambiguous cut in one of several places, and only that one was checked. A stop before a capital ended a sentence unless a list knew the word.

**Fix.** A change that only repeated lines locate is a conflict if the other side cut, added or replaced something with no untouched unique line between them (`merge/records.go`). A stop after a short name ends a sentence for sure only before a word such as "The" or "She" (`merge/runon.go`), and every sentence of a result must be one that a side wrote under that reading.

**Test.** `TestNoMergeGivesOneRecordsChangeToAnother`, `TestEditsToOneSentenceConflict`, `TestAMergeOfProseKeepsWhatEachSideDid`.

**Cost.** More conflict copies: for edits to two neighbouring sentences of which the first ends in a name, and to neighbouring fields of a record of which one repeats. A lower-case abbreviation that no list has can still end a sentence before a capital.
