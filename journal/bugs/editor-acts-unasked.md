# Three slips in the editor changed a story unasked

Found by testers, which are models.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A double click decided two suggestions | The next button slid under the pointer | No button takes the second half of a double click that began on another | `TestADoubleClickDecidesOneSuggestion` |
| Undo put a cut name into a text that had been replaced | Undo outlived the text | It ends when a plain version deletes anything, or a colleague a long passage | `TestUndoPutsNoCutNameIntoATextThatWasReplaced` |
| Finishing a clash left `[...]` in the story | Nothing looked | It asks first | `TestFinishingAClashAsksAboutBlanks` |
