# F19: renaming a held file sent it

**Found by** a model tester, in the fix of F1.

**How it showed.** A file had gone back to a text from before a colleague's redaction, and was held. Once renamed, it was sent, with the name in it.

**Cause.** The hold was looked up by the file's name, and a renamed file was not compared with earlier versions. A copy slipped in the same way, and so did an edit of a file that a colleague had deleted.

**Fix.** The hold names the earlier version, and passes to whatever is made from the file, as the guard's holds do (`folder/descent.go`). Each such file is asked whether it has words that another device took out. A renamed file is compared like any other. The hold lasts for a day after the current text has come back, since a file that was made from it may be read only then.

**Test.** `TestAHoldForARedactionFollowsTheFile`, `TestAFileThatIsRenamedAsItGoesBackIsHeld`, `TestAHoldForARedactionOutlastsTheReturnOfTheCurrentText`.

**Cost.** For a day, a new file with the name or much of the text of a held one that a colleague had deleted is held too.
