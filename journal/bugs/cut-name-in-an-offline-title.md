# A name that was cut by hand reached newcomers in a title

**Found by** a tester (a model), as D9.

**How it showed.** Bob, offline, renamed a story to "interview Zofia Nowak.md", while Ann cut that name from the text. Nothing was asked, and a newcomer without history listed the name.

**Cause.** The merge compared only texts.

**Fix.** It also asks about a name that one side has newly put into the path, if the other side's text has lost it altogether. The ask's place is in the path, so it holds until the path loses the name or a writer answers. Only names count, since titles share ordinary words with their stories, and a person who moves a name from the text into the title is not asked. Files that are no prose are not compared.

**Test.** `TestANameThatIsCutByHandIsAskedAboutInATitleThatWasGivenMeanwhile`.

**Cost.** One more comparison in a merge that has a rename. A program from before this fix holds such a story until a writer answers.
