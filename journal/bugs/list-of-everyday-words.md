# A list of English words decided what was a name

Found by a tester, a model. A name on the list came back, and short words of other languages clashed. When each side had typed a word that the other cut, the winner's new sentence had a blank, and no file had it whole.

The list is gone: see [the last check](../last-check.md#which-words-may-be-names). A winner whose own words are blanked now gets a conflict copy too.

Tests: `TestRewordingsMergeAndRedactionsClashInAnyLanguage`, `TestAWinnerWhoseOwnWordsAreBlankedIsKeptWhole`.
